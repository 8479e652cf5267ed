/**
 * Query replicas. {@link dev.baton.replica.ReplicaHost} runs those that are placed on its node, and
 * queries read them through {@link dev.baton.replica.Shards}. Package {@code lifecycle} has their
 * life cycle, and package {@code file} their stored formats.
 */
package dev.baton.replica;
