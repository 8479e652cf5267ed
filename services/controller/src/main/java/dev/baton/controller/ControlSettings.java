package dev.baton.controller;

import dev.baton.metadata.registry.LogCluster;
import java.util.List;

/**
 * The configuration of a controller.
 *
 * @param logClusters registered when the cluster is created; the first is active
 * @param minRetentionMs how long the log keeps events that every consumer has committed
 * @param initialNodes the nodes for which the first placement waits
 */
public record ControlSettings(
    String adminTokenHash,
    int partitionCount,
    List<LogCluster> logClusters,
    long minRetentionMs,
    List<String> initialNodes) {}
