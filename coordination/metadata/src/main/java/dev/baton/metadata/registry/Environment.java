package dev.baton.metadata.registry;

import java.util.List;

/**
 * A tenant.
 *
 * @param id positive and never reused
 * @param partitions fixed at creation, so that a repeated batch meets the same writer state
 */
public record Environment(int id, String name, List<Integer> partitions, List<ApiKey> keys) {}
