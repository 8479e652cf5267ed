package dev.baton.replica.lifecycle;

import dev.baton.common.Futures;
import dev.baton.common.UnavailableException;
import dev.baton.log.Position;
import dev.baton.metadata.TableCache;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.Placement;
import dev.baton.metadata.registry.Role;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.NodeContext;
import dev.baton.replica.file.FileInfo;
import dev.baton.replica.file.FileSet;
import dev.baton.replica.file.Manifest;
import dev.baton.replica.file.ShardFiles;
import dev.baton.transport.rpc.Codec;
import dev.baton.transport.rpc.RpcClient;
import dev.baton.transport.rpc.RpcMethod;
import dev.baton.transport.rpc.RpcRouter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * The calls by which replicas read each other's committed files. The serving side keeps no state.
 */
final class Peers {
  /** Asks for {@code length} bytes at {@code offset} of one of a manifest's files. */
  record RangeRequest(int partition, FileInfo file, long offset, int length) {}

  /** Replies with a partition's manifest, or fails as unavailable if the node has no valid one. */
  static final RpcMethod<Integer, Manifest> READ_MANIFEST =
      RpcMethod.ofJson("replica.read-manifest", Integer.class, Manifest.class);

  /** Fails with a conflict if the file has been merged or dropped. */
  static final RpcMethod<RangeRequest, byte[]> READ_RANGE =
      new RpcMethod<>("replica.read-range", Codec.ofJson(RangeRequest.class), Codec.BYTES);

  private static final long MANIFEST_TIMEOUT_MS = 2_000;
  private static final long RANGE_TIMEOUT_MS = 15_000;

  private final String selfName;
  private final RpcClient rpc;
  private final TableCache<NodeInfo> nodes;
  private final TableCache<Placement> placements;

  Peers(NodeContext node) {
    selfName = node.self().name();
    rpc = node.cluster().rpc();
    nodes = node.cluster().awaitTable(Tables.NODES);
    placements = node.cluster().awaitTable(Tables.PLACEMENTS);
  }

  /** Serves the files that {@code getFiles} returns for a partition. */
  static void serveFiles(
      RpcRouter router, IntFunction<ShardFiles> getFiles, Executor diskExecutor) {
    router.addMethod(
        READ_MANIFEST,
        partition -> readFiles(() -> getFiles.apply(partition), FileSet::manifest, Runnable::run));
    router.addMethod(
        READ_RANGE,
        request ->
            readFiles(
                () -> getFiles.apply(request.partition()),
                files -> files.readRange(request.file(), request.offset(), request.length()),
                diskExecutor));
  }

  private static <T> CompletableFuture<T> readFiles(
      Supplier<ShardFiles> shard, Function<FileSet, T> read, Executor executor) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (FileSet files = shard.get().acquireFiles()) {
            return read.apply(files);
          }
        },
        executor);
  }

  /** Returns the other nodes on which {@code partition} is placed. */
  List<String> listPlacedNodes(int partition) {
    return placements.getValue(partition).stream()
        .flatMap(placement -> placement.replicas().stream())
        .filter(name -> !name.equals(selfName))
        .toList();
  }

  /** Returns all other query nodes. */
  List<String> listQueryNodes() {
    return nodes.listValues().stream()
        .filter(node -> node.role() == Role.QUERY && !node.name().equals(selfName))
        .map(NodeInfo::name)
        .toList();
  }

  /**
   * Completes with those {@code candidates} whose files of {@code partition} reach {@code
   * position}.
   */
  CompletableFuture<List<String>> findHolders(
      List<String> candidates, int partition, Position position) {
    return Futures.collectAll(
            candidates.stream()
                .map(name ->
                    readManifest(name, partition)
                        .handle((manifest, failure) ->
                            failure == null && manifest.reachesPosition(position)
                                ? List.of(name)
                                : List.<String>of()))
                .toList())
        .thenApply(holders -> holders.stream().flatMap(List::stream).toList());
  }

  CompletableFuture<Manifest> readManifest(String nodeName, int partition) {
    return callNode(nodeName, READ_MANIFEST, partition, MANIFEST_TIMEOUT_MS);
  }

  CompletableFuture<byte[]> readRange(String nodeName, RangeRequest request) {
    return callNode(nodeName, READ_RANGE, request, RANGE_TIMEOUT_MS);
  }

  private <Q, R> CompletableFuture<R> callNode(
      String nodeName, RpcMethod<Q, R> method, Q request, long timeoutMs) {
    return nodes
        .getValue(nodeName)
        .map(node -> rpc.call(node.rpcEndpoint(), method, request, timeoutMs))
        .orElseGet(() ->
            CompletableFuture.failedFuture(
                new UnavailableException("node " + nodeName + " is not registered")));
  }
}
