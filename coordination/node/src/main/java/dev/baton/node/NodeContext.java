package dev.baton.node;

import dev.baton.metadata.registry.NodeInfo;
import dev.baton.transport.http.HttpRouter;
import dev.baton.transport.rpc.RpcRouter;
import java.nio.file.Path;

/**
 * What a role receives from its process. Both ports already listen.
 *
 * @param dataDirectory exists and belongs to this node alone; it may have been emptied
 */
public record NodeContext(
    NodeInfo self,
    Path dataDirectory,
    ClusterAccess cluster,
    HttpRouter http,
    RpcRouter rpc,
    NodeHealth health) {}
