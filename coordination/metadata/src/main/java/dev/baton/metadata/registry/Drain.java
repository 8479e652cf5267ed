package dev.baton.metadata.registry;

/**
 * An operator's request to take a node out of service. While it exists, the node is not ready, and
 * its writers, job workers and replicas move to other nodes. Safety never depends on it.
 */
public record Drain(String node) {}
