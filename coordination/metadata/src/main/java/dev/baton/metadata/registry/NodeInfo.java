package dev.baton.metadata.registry;

import dev.baton.common.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * A member of the cluster.
 *
 * @param url the base URL of its client port
 * @param logCluster the cluster that a log server belongs to
 */
public record NodeInfo(
    String name,
    Role role,
    String zone,
    Endpoint rpcEndpoint,
    String url,
    @Nullable String logCluster) {}
