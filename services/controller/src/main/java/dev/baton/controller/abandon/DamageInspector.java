package dev.baton.controller.abandon;

import dev.baton.common.Futures;
import dev.baton.common.Versioned;
import dev.baton.controller.cluster.ClusterSnapshot;
import dev.baton.log.Position;
import dev.baton.log.format.LogRecord;
import dev.baton.log.format.RecordCodec;
import dev.baton.log.route.LostRange;
import dev.baton.log.route.Route;
import dev.baton.log.route.Segment;
import dev.baton.log.route.SegmentCopy;
import dev.baton.log.segment.SegmentId;
import dev.baton.logclient.protocol.AbandonMethods;
import dev.baton.logclient.protocol.AbandonMethods.SegmentKnowledge;
import dev.baton.metadata.registry.ConsumerProgress;
import dev.baton.metadata.registry.LogCluster;
import dev.baton.metadata.registry.PartitionProgress;
import dev.baton.transport.rpc.RpcClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/**
 * Finds out what partitions have lost with {@code logCluster}. A segment that it can serve is never
 * lost. Non-blocking.
 *
 * @param lostOffsets see {@code SegmentStore.findLostOffsets}
 */
record DamageInspector(
    String logCluster,
    ClusterSnapshot snapshot,
    SegmentProbe probe,
    Map<SegmentId, Long> lostOffsets,
    RpcClient rpc) {
  private static final long RPC_TIMEOUT_MS = 3_000;

  /**
   * Completes with {@code route} after a handoff to the cluster whose marker is stored, and whose
   * writer is gone. A takeover cannot complete that without the successor.
   */
  CompletableFuture<Route> followMarker(Route route) {
    Segment current = route.currentSegment();
    if (hasWriter(route)
        || route.pendingSegment().filter(pending -> pending.isStoredOn(logCluster)).isEmpty()) {
      return CompletableFuture.completedFuture(route);
    }
    return probe
        .readLastRecord(current)
        .thenApply(last -> {
          if (last.isPresent()
              && RecordCodec.decodeRecord(current.id(), last.get())
                  instanceof LogRecord.Marker marker
              && route.hasPending(marker.successor().id())) {
            Position end = new Position(current.id().epoch(), last.get().offset() + 1);
            return route.withSuccessor(marker.stamp().toCheckpoint(end), marker.successor());
          }
          return route;
        });
  }

  /** Completes with the damage, without the readers' sequences. */
  CompletableFuture<PartitionDamage> inspectPartition(Route route) {
    Map<SegmentId, List<LostRange>> losses = new ConcurrentHashMap<>();
    Map<SegmentId, Map<String, SegmentKnowledge>> knowledge = new ConcurrentHashMap<>();
    return Futures.collectAll(
            route.withoutPending().segments().stream()
                .filter(segment ->
                    segment.isStoredOn(logCluster) && (segment.end() != null || !hasWriter(route)))
                .map(segment ->
                    findLosses(segment)
                        .thenCompose(found -> {
                          losses.putAll(found);
                          return found.containsKey(segment.id())
                              ? inspectNodes(route, segment)
                                  .thenAccept(replies -> knowledge.put(segment.id(), replies))
                              : CompletableFuture.allOf();
                        }))
                .toList())
        .thenApply(_ ->
            new PartitionDamage(
                route,
                !snapshot.isDataPartition(route.partition()),
                losses,
                knowledge,
                null,
                Map.of(),
                Set.of()));
  }

  /** Returns, by consumer key, what each has applied if it reports that, or else committed. */
  static Map<String, Long> collectReaderSequences(
      int partition, List<ConsumerProgress> consumers, ClusterSnapshot snapshot) {
    Map<String, Long> sequences = new TreeMap<>();
    for (ConsumerProgress consumer : consumers) {
      PartitionProgress committed = consumer.partitions().get(partition);
      if (committed != null) {
        long applied =
            snapshot
                .findReader(partition, consumer.key())
                .map(reader -> reader.applied().sequence())
                .orElse(0L);
        sequences.put(consumer.key(), Math.max(applied, committed.checkpoint().sequence()));
      }
    }
    return sequences;
  }

  private boolean hasWriter(Route route) {
    return snapshot.writers().containsKey(route.partition());
  }

  /** Completes with the entries of {@link PartitionDamage#losses} for a segment and its copy. */
  private CompletableFuture<Map<SegmentId, List<LostRange>>> findLosses(Segment segment) {
    SegmentCopy copy = segment.copy();
    CompletableFuture<Boolean> copyCheck =
        copy == null || lostOffsets.containsKey(copy.id())
            ? CompletableFuture.completedFuture(copy != null)
            : checkLoss(Segment.ofOpen(copy.id(), copy.logCluster(), segment.writer()));
    return checkLoss(segment)
        .thenCompose(isLastRecordLost -> findLostRanges(segment, isLastRecordLost))
        .thenCombine(
            copyCheck,
            (lostRanges, isCopyLost) -> {
              Map<SegmentId, List<LostRange>> losses = new HashMap<>();
              if (copy != null && isCopyLost) {
                losses.put(copy.id(), List.of());
              }
              // An original on another cluster may return, unless that is retired.
              if (isCopyLost && isRetired(segment.logCluster())) {
                losses.put(segment.id(), List.of());
              } else if (lostRanges.isPresent()) {
                losses.put(segment.id(), lostRanges.get());
              } else if (isCopyLost && segment.isAbandoned()) {
                losses.put(segment.id(), segment.listLostRanges());
              }
              return losses;
            });
  }

  /** Completes with whether the cluster has lost the last record of {@code stored}. */
  private CompletableFuture<Boolean> checkLoss(Segment stored) {
    return stored.logCluster().equals(logCluster) && !stored.isWhollyAbandoned()
        ? probe.readLastRecord(stored).thenApply(Optional::isEmpty)
        : CompletableFuture.completedFuture(false);
  }

  /** Completes with nothing if {@code segment} has lost no record that was not given up before. */
  private CompletableFuture<Optional<List<LostRange>>> findLostRanges(
      Segment segment, boolean isLastRecordLost) {
    Long offset = lostOffsets.get(segment.id());
    if (offset == null
        || segment.end() == null
        || segment.isWhollyAbandoned()
        || offset >= segment.end().position().offset()) {
      return CompletableFuture.completedFuture(
          isLastRecordLost ? Optional.of(List.of()) : Optional.empty());
    }
    // The servers do not report what an earlier command has given up.
    long firstOffset =
        segment.listLostRanges().stream()
            .mapToLong(LostRange::firstOffset)
            .reduce(offset, Math::min);
    return probe
        .stores()
        .useReader(
            logCluster,
            segment.id(),
            reader ->
                CompletableFuture.supplyAsync(
                    () ->
                        new LostRangeScan(segment, reader)
                            .findRanges(firstOffset, isLastRecordLost),
                    Thread::startVirtualThread))
        .thenApply(ranges ->
            Optional.of(ranges)
                .filter(_ -> isLastRecordLost || !ranges.equals(segment.listLostRanges())));
  }

  private boolean isRetired(String name) {
    Versioned<LogCluster> entry = snapshot.logClusters().get(name);
    return entry != null && entry.value().retired();
  }

  private CompletableFuture<Map<String, SegmentKnowledge>> inspectNodes(
      Route route, Segment segment) {
    Map<String, SegmentKnowledge> knowledge = new ConcurrentSkipListMap<>();
    Stream<String> names =
        segment.end() == null
            ? Stream.concat(
                Stream.of(segment.writer()),
                snapshot.getPlacement(route.partition()).writers().stream())
            : route.listWritersFrom(segment).stream();
    return Futures.collectAll(
            names
                .distinct()
                .map(name -> snapshot.nodes().get(name))
                .filter(node -> node != null && !node.isDown())
                .map(node ->
                    rpc.call(
                            node.info().rpcEndpoint(),
                            AbandonMethods.INSPECT,
                            segment.id(),
                            RPC_TIMEOUT_MS)
                        .thenAccept(reply -> knowledge.put(node.name(), reply)))
                .toList())
        .thenApply(_ -> knowledge);
  }
}
