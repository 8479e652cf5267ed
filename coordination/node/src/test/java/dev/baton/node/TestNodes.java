package dev.baton.node;

import dev.baton.common.ClusterCredentials;
import dev.baton.common.Endpoint;
import dev.baton.common.Futures;
import dev.baton.common.MemoryPool;
import dev.baton.common.Service;
import dev.baton.common.TestPorts;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.Role;
import dev.baton.metadata.registry.Tables;
import dev.baton.transport.NetworkThreads;
import dev.baton.transport.http.HttpServer;
import dev.baton.transport.rpc.NettyRpcClient;
import dev.baton.transport.rpc.RpcServer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Nodes in this JVM, with real loopback ports, that share one {@link MetadataStore}. */
public final class TestNodes implements Service {
  public static final ClusterCredentials CREDENTIALS = new ClusterCredentials("test-secret", null);

  private final MetadataStore metadata;
  private final Path rootDirectory;
  private final NetworkThreads threads = new NetworkThreads(2);
  private final Map<String, List<Service>> servicesByNode = new ConcurrentHashMap<>();
  private final NettyRpcClient sharedClient = new NettyRpcClient(CREDENTIALS, threads);

  public TestNodes(MetadataStore metadata, Path rootDirectory) {
    this.metadata = metadata;
    this.rootDirectory = rootDirectory;
  }

  /**
   * Starts a node that is registered, running and serves {@link NodeStatus#METHOD}. A name that was
   * used before keeps its data directory and gets new ports.
   */
  public NodeContext startNode(String name, Role role, String zone) {
    Endpoint rpcEndpoint = new Endpoint("127.0.0.1", TestPorts.reservePort());
    Endpoint httpEndpoint = new Endpoint("127.0.0.1", TestPorts.reservePort());
    RpcServer rpc = RpcServer.start(rpcEndpoint, CREDENTIALS, threads);
    HttpServer http = HttpServer.start(httpEndpoint, null, threads, MemoryPool.LARGE_RESPONSES);
    NettyRpcClient client = new NettyRpcClient(CREDENTIALS, threads);
    servicesByNode.put(name, List.of(http, rpc, client));
    http.markStarted();

    NodeHealth health = new NodeHealth();
    health.setPhase(NodeStatus.Phase.RUNNING);
    rpc.addMethod(NodeStatus.METHOD, _ -> CompletableFuture.completedFuture(health.getStatus()));
    NodeInfo self = new NodeInfo(name, role, zone, rpcEndpoint, "http://" + httpEndpoint, null);
    Futures.awaitResult(metadata.updateEntry(Tables.NODES, name, _ -> self));
    ClusterAccess cluster =
        new ClusterAccess(zone, CREDENTIALS, metadata, client, new SimpleMeterRegistry());
    return new NodeContext(self, createDataDirectory(name), cluster, http, rpc, health);
  }

  /** Returns the access of a process that is not a node. */
  public ClusterAccess createClientAccess() {
    return new ClusterAccess("", CREDENTIALS, metadata, sharedClient, new SimpleMeterRegistry());
  }

  /** Closes the node's ports and outgoing connections. It stays registered. */
  public void stopNode(String name) {
    servicesByNode.remove(name).forEach(Service::close);
  }

  @Override
  public void close() {
    List.copyOf(servicesByNode.keySet()).forEach(this::stopNode);
    sharedClient.close();
    threads.close();
  }

  private Path createDataDirectory(String name) {
    try {
      return Files.createDirectories(rootDirectory.resolve(name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
