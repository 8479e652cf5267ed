package dev.baton.controller.environment;

import dev.baton.common.Feature;
import dev.baton.common.FeatureGate;
import dev.baton.common.Futures;
import dev.baton.common.InvalidInputException;
import dev.baton.common.Polling;
import dev.baton.common.ThreadEventLoop;
import dev.baton.common.UnavailableException;
import dev.baton.controller.cluster.Messages;
import dev.baton.log.Tail;
import dev.baton.log.route.Route;
import dev.baton.logclient.protocol.TailRequest;
import dev.baton.logclient.protocol.WriterMethods;
import dev.baton.metadata.TableCache;
import dev.baton.metadata.registry.Deletion;
import dev.baton.metadata.registry.Environment;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.ClusterAccess;
import dev.baton.scan.DatasetFilter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;

/**
 * Records the deletion of a dataset's events up to the present ends of its partitions. Thread-safe
 * and blocking.
 */
public final class DatasetDeleter {
  private static final long CALL_TIMEOUT_MS = 1_000;
  private static final long END_TIMEOUT_MS = 15_000;

  private final ClusterAccess cluster;
  private final FeatureGate features;
  private final TableCache<Route> routes;
  private final TableCache<NodeInfo> nodes;

  public DatasetDeleter(ClusterAccess cluster) {
    this.cluster = cluster;
    features = cluster.watchFeatures();
    routes = cluster.awaitTable(Tables.ROUTES);
    nodes = cluster.awaitTable(Tables.NODES);
  }

  /** Deletes every event that was acked before the call, and none that is sent after it. */
  public Deletion deleteDataset(Environment environment, String dataset) {
    features.requireFeature(Feature.ENVIRONMENT_SETTINGS, "the deletion of a dataset");
    String name = DatasetFilter.foldName(dataset.strip());
    if (name.isEmpty() || name.equals(DatasetFilter.ALL_DATASETS)) {
      throw new InvalidInputException("\"" + dataset + "\" is not the name of one dataset");
    }
    Map<Integer, Long> endSequences = fetchEndSequences(environment.partitions());
    Deletion deletion =
        new Deletion(
            environment.id(),
            environment.name(),
            name,
            endSequences,
            System.currentTimeMillis(),
            null);
    return Futures.awaitResult(
            cluster
                .metadata()
                .updateEntry(
                    Tables.DELETIONS,
                    deletion.key(),
                    stored -> stored.map(deletion::extendEarlier).orElse(deletion)))
        .value();
  }

  private Map<Integer, Long> fetchEndSequences(List<Integer> partitions) {
    long startMs = ThreadEventLoop.readMonotonicMs();
    Map<Integer, Long> endSequences = new ConcurrentSkipListMap<>();
    Supplier<List<Integer>> listRemaining =
        () ->
            partitions.stream().filter(partition -> !endSequences.containsKey(partition)).toList();
    boolean hasAllEnds =
        Polling.waitUntil(
            END_TIMEOUT_MS,
            () -> {
              // A partition whose call fails is asked again.
              Futures.collectAll(
                      listRemaining.get().stream()
                          .map(partition ->
                              fetchTail(partition)
                                  .thenAccept(tail ->
                                      tail.filter(report -> report.freshAsOfMs() > startMs)
                                          .ifPresent(report ->
                                              endSequences.put(
                                                  partition, report.confirmed().sequence()))))
                          .toList())
                  .exceptionally(_ -> List.of())
                  .join();
              return listRemaining.get().isEmpty();
            });
    if (!hasAllEnds) {
      throw new UnavailableException(
          "nothing was deleted, because no writer confirms the end of "
              + Messages.describePartitions(listRemaining.get()));
    }
    return endSequences;
  }

  private CompletableFuture<Optional<Tail>> fetchTail(int partition) {
    long sentMs = ThreadEventLoop.readMonotonicMs();
    return routes
        .getValue(partition)
        .flatMap(route -> nodes.getValue(route.currentSegment().writer()))
        .map(writer ->
            cluster
                .rpc()
                .call(
                    writer.rpcEndpoint(),
                    WriterMethods.TAIL,
                    List.of(new TailRequest(partition)),
                    CALL_TIMEOUT_MS)
                .thenApply(replies ->
                    Optional.ofNullable(replies.getFirst().report())
                        .map(report -> report.toTail(sentMs))))
        .orElse(CompletableFuture.completedFuture(Optional.empty()));
  }
}
