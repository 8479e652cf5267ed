package dev.baton.controller.retention;

import dev.baton.controller.cluster.ClusterSnapshot;
import dev.baton.controller.cluster.Messages;
import dev.baton.log.Checkpoint;
import dev.baton.log.Position;
import dev.baton.log.route.Route;
import dev.baton.log.route.Segment;
import dev.baton.log.segment.SegmentStores;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.registry.ConsumerProgress;
import dev.baton.metadata.registry.Retention;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Discards the part of the log that no consumer and no writer needs and that is older than the
 * minimum retention. The new start is stored before anything is discarded.
 *
 * <p>Age is measured on this process's monotonic clock, from samples of the consumers' progress, so
 * no wrong wall clock shortens it. Followers sample too, so a change of leader delays nothing.
 */
public final class Trimmer {
  private record Sample(long timeMs, Map<Integer, Checkpoint> checkpoints) {}

  private static final Logger LOG = LoggerFactory.getLogger(Trimmer.class);
  private static final long WARNING_INTERVAL_MS = 60_000;
  private static final Comparator<Checkpoint> BY_POSITION =
      Comparator.comparing(Checkpoint::position);
  private static final int MAX_SAMPLE_COUNT = 200;

  private final MetadataStore metadata;
  private final SegmentStores stores;
  private final SegmentRemover remover;
  private final Supplier<ClusterSnapshot> snapshots;
  private final LongSupplier monotonicMs;
  private final long minRetentionMs;
  private final List<Sample> samples = new ArrayList<>();
  private final Map<Integer, Position> trimmedPositions = new ConcurrentHashMap<>();
  private final Set<Integer> partitionsInProgress = ConcurrentHashMap.newKeySet();

  private long nextWarningTimeMs = Long.MIN_VALUE;

  public Trimmer(
      MetadataStore metadata,
      SegmentStores stores,
      SegmentRemover remover,
      Supplier<ClusterSnapshot> snapshots,
      LongSupplier monotonicMs,
      long minRetentionMs) {
    this.metadata = metadata;
    this.stores = stores;
    this.remover = remover;
    this.snapshots = snapshots;
    this.monotonicMs = monotonicMs;
    this.minRetentionMs = minRetentionMs;
  }

  /** Records a prefix of each partition that exists now. */
  public synchronized void sampleProgress() {
    if (!samples.isEmpty()
        && monotonicMs.getAsLong() - samples.getLast().timeMs()
            < minRetentionMs / MAX_SAMPLE_COUNT) {
      return;
    }
    Map<Integer, Checkpoint> checkpoints = new HashMap<>();
    for (ConsumerProgress consumer : snapshots.get().consumers()) {
      consumer
          .partitions()
          .forEach((partition, progress) ->
              checkpoints.merge(
                  partition, progress.checkpoint(), BinaryOperator.maxBy(BY_POSITION)));
    }
    samples.add(new Sample(monotonicMs.getAsLong(), checkpoints));
    while (samples.size() > 1 && isExpired(samples.get(1))) {
      samples.removeFirst();
    }
  }

  /** Advances the retained starts, which blocks, and discards data in the background. */
  public void trimLog() {
    RetentionState state = RetentionState.loadFrom(metadata, snapshots.get());
    Map<Integer, Checkpoint> starts = new HashMap<>(getExpiredPrefixes());
    // A new consumer need not start with a gap.
    state
        .snapshot()
        .routes()
        .forEach((partition, route) ->
            route
                .findStartAfter(Segment::isAbandoned)
                .ifPresent(
                    start -> starts.merge(partition, start, BinaryOperator.maxBy(BY_POSITION))));
    starts.replaceAll(state::limitToConsumers);
    Retention retention = state.advanceStarts(metadata, starts);
    state
        .snapshot()
        .routes()
        .forEach((partition, route) -> {
          Position limit =
              Collections.min(
                  List.of(
                      retention.startOf(partition).position(),
                      state.recoveryStarts().getPosition(partition)));
          if (partitionsInProgress.add(partition)) {
            // A failure is retried in the next round, and a log
            // cluster that is down delays no other.
            discardBelow(route, limit, state.consumers())
                .whenComplete((_, failure) -> finishPartition(partition, failure));
          }
        });
  }

  private CompletableFuture<?> discardBelow(
      Route route, Position limit, List<ConsumerProgress> consumers) {
    Segment first = route.segments().getFirst();
    if (first.id().epoch() < limit.epoch()) {
      return remover
          .dropSegments(route.partition(), limit.epoch(), consumers)
          .thenCompose(remover::deleteSegments);
    }
    if (first.id().epoch() > limit.epoch()
        || limit.offset() == 0
        || first.copy() != null
        || first.isAbandoned()
        || limit.equals(trimmedPositions.get(route.partition()))) {
      return CompletableFuture.allOf();
    }
    return stores
        .getStore(first.logCluster())
        .thenCompose(store -> store.trimSegment(first.id(), limit.offset()))
        .thenRun(() -> trimmedPositions.put(route.partition(), limit));
  }

  private synchronized void finishPartition(int partition, @Nullable Throwable failure) {
    partitionsInProgress.remove(partition);
    if (failure != null && monotonicMs.getAsLong() >= nextWarningTimeMs) {
      nextWarningTimeMs = monotonicMs.getAsLong() + WARNING_INTERVAL_MS;
      LOG.warn(
          "Trimming of partition {} will be retried: {}",
          partition,
          Messages.describeFailure(failure));
    }
  }

  private synchronized Map<Integer, Checkpoint> getExpiredPrefixes() {
    return samples.reversed().stream()
        .filter(this::isExpired)
        .findFirst()
        .map(Sample::checkpoints)
        .orElse(Map.of());
  }

  private boolean isExpired(Sample sample) {
    return monotonicMs.getAsLong() - sample.timeMs() >= minRetentionMs;
  }
}
