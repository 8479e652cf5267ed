package dev.baton.metadata.registry;

/**
 * The controller's finding that a node is much slower than the others of its role. While it exists,
 * the node is placed as no writer or job worker, and is not ready. Safety never depends on it.
 */
public record Demotion(String node, String reason) {}
