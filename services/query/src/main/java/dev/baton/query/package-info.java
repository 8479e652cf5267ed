/**
 * Queries over the shard replicas. A request passes through the subpackages in this order:
 *
 * <ol>
 *   <li>{@code spec} validates it;
 *   <li>{@code coordination} sends one {@code protocol} request to a replica of each partition;
 *   <li>{@code execution} scans those replicas' snapshots within the node's CPU and memory limits;
 *   <li>a {@code collector}, which uses {@code grouping} for aggregations, turns blocks into
 *       partial results, and those into the answer.
 * </ol>
 */
package dev.baton.query;
