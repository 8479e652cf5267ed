package dev.baton.log.route;

import org.jspecify.annotations.Nullable;

/**
 * A partition's latest move between log clusters.
 *
 * @param logCluster the cluster that it left
 * @param epoch its last epoch there
 * @param evacuationReason absent after a planned move
 */
public record Departure(String logCluster, int epoch, @Nullable String evacuationReason) {}
