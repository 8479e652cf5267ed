/**
 * The library for exactly-once consumers: implement a {@link dev.baton.consumer.TransactionalSink},
 * and run it with an {@link dev.baton.consumer.ExactlyOnceConsumer}.
 *
 * <h2>Stored formats</h2>
 *
 * <p>Both are JSON in a {@code StoredFormat} envelope (magic, version 1, CRC-32C).
 *
 * <ul>
 *   <li>A checkpoint ({@code BCCP}): the cluster's ID, the consumer's name, and for each partition
 *       its position, sequence, checksum and latest epoch ends.
 *   <li>The state file of a {@link dev.baton.consumer.JsonLinesSink} ({@code BCJL}): a checkpoint
 *       and the output's length at that checkpoint.
 * </ul>
 */
package dev.baton.consumer;
