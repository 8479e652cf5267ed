package dev.baton.replica.lifecycle;

import dev.baton.common.EventLoop;
import dev.baton.replica.file.Disk;
import java.util.concurrent.Executor;

/**
 * The threads, memory and disk of a node's replicas, which a simulation replaces.
 *
 * @param loop owns all replica state and applies batches, which costs no decoding
 * @param diskExecutor short disk operations: loads, flushes, commits and reads for peers
 * @param copyExecutor rebuilds, which block on a peer
 * @param mergeExecutor merges and verification, on {@code mergeThreadCount} threads
 * @param bufferBytes the memory for batches that are not yet flushed
 */
public record ReplicaRuntime(
    EventLoop loop,
    Executor diskExecutor,
    Executor copyExecutor,
    Executor mergeExecutor,
    int mergeThreadCount,
    long bufferBytes,
    Disk disk) {}
