package dev.baton.replica.lifecycle;

import dev.baton.common.EventLoop;
import dev.baton.replica.ReplicaSettings;
import dev.baton.replica.file.FileInfo;
import dev.baton.replica.file.FileMerger;
import dev.baton.replica.file.Manifest;
import dev.baton.replica.file.ShardFiles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Schedules retention, merges and verification over a node's replicas, one task per shard at a
 * time. Merges have a fraction of the cores, and wait while their shard reads a backlog. Confined
 * to the loop.
 */
final class Maintenance {
  private static final Logger LOG = LoggerFactory.getLogger(Maintenance.class);
  private static final long RETRY_DELAY_MS = 10_000;
  private static final long VERIFICATION_INTERVAL_MS = Duration.ofDays(1).toMillis();

  /** A shard with this many flushed files merges even while it reads a backlog. */
  private static final int MAX_DEFERRED_FILE_COUNT = 2 * MergePolicy.FAN_IN;

  private record Merge(ShardFiles shard, List<FileInfo> inputs, long flushedFileCount) {}

  private final ReplicaContext context;
  private final EventLoop loop;
  private final ReplicaSettings settings;
  private final Collection<Replica> replicas;
  private final RetentionPolicy retention;
  private final Set<Integer> busyPartitions = new HashSet<>();
  private final Deque<FileMerger> idleMergers = new ArrayDeque<>();
  private final Queue<Merge> plannedMerges =
      new PriorityQueue<>(Comparator.comparingLong(Merge::flushedFileCount).reversed());
  private boolean isVerifying;
  private long nextVerificationMs;

  /** Works on {@code replicas}, which is a live view. */
  Maintenance(ReplicaContext context, ReplicaSettings settings, Collection<Replica> replicas) {
    this.context = context;
    this.loop = context.loop();
    this.settings = settings;
    this.replicas = replicas;
    this.retention = new RetentionPolicy(settings, loop);
    this.nextVerificationMs = loop.monotonicMs() + VERIFICATION_INTERVAL_MS;
    Stream.generate(FileMerger::new)
        .limit(context.runtime().mergeThreadCount())
        .forEach(idleMergers::add);
  }

  /** Starts whatever is due; called periodically. */
  void startDueWork() {
    List<Replica> placed = replicas.stream().filter(Replica::isPlaced).toList();
    dropExpiredFiles(placed);
    planMerges(placed);
    startMerges();
    if (loop.monotonicMs() >= nextVerificationMs) {
      nextVerificationMs += VERIFICATION_INTERVAL_MS;
      placed.forEach(replica -> replica.files().requestVerification());
    }
    startVerification();
  }

  private void dropExpiredFiles(List<Replica> placed) {
    Map<Integer, Long> expiredEnds =
        retention.findExpiredPrefixes(
            placed.stream().flatMap(replica -> replica.files().findManifest().stream()).toList());
    for (Replica replica : placed) {
      ShardFiles shard = replica.files();
      Long endSequence = expiredEnds.get(shard.partition());
      if (endSequence != null && !busyPartitions.contains(shard.partition())) {
        runTask(
            shard,
            context.runtime().diskExecutor(),
            () -> shard.dropFilesBelow(endSequence),
            () -> {});
      }
    }
  }

  private void planMerges(List<Replica> placed) {
    plannedMerges.clear();
    MergePolicy policy = MergePolicy.forSettings(settings, placed.size());
    for (Replica replica : placed) {
      List<FileInfo> files = replica.files().findManifest().map(Manifest::files).orElse(List.of());
      List<FileInfo> inputs = policy.selectInputs(files);
      long flushedFileCount = files.stream().filter(file -> file.content().level() == 0).count();
      boolean isDeferred = replica.hasBacklog() && flushedFileCount < MAX_DEFERRED_FILE_COUNT;
      if (!inputs.isEmpty()
          && !isDeferred
          && !busyPartitions.contains(replica.files().partition())) {
        plannedMerges.add(new Merge(replica.files(), inputs, flushedFileCount));
      }
    }
  }

  private void startMerges() {
    while (!idleMergers.isEmpty() && !plannedMerges.isEmpty()) {
      Merge merge = plannedMerges.remove();
      FileMerger merger = idleMergers.pop();
      runTask(
          merge.shard(),
          context.runtime().mergeExecutor(),
          () -> runMerge(merge, merger),
          () -> {
            idleMergers.push(merger);
            startMerges();
          });
    }
  }

  private void runMerge(Merge merge, FileMerger merger) throws IOException {
    long startMs = loop.monotonicMs();
    merge.shard().mergeFiles(merge.inputs(), merger);
    long eventCount =
        merge.inputs().getLast().content().endSequence()
            - merge.inputs().getFirst().content().firstSequence();
    context.metrics().mergedEvents.increment((double) eventCount);
    context.metrics().merges.record(Duration.ofMillis(loop.monotonicMs() - startMs));
  }

  /** Verifies one file at a time, so that merges on the same threads are delayed only briefly. */
  private void startVerification() {
    for (Replica replica : replicas) {
      ShardFiles shard = replica.files();
      if (!isVerifying && replica.isPlaced()) {
        shard
            .findUnverifiedFile()
            .ifPresent(file -> {
              isVerifying = true;
              // A failure has either invalidated the shard, or means that the file is gone.
              loop.onCompletion(
                  DiskTask.submitTask(
                      context.runtime().mergeExecutor(), () -> shard.verifyFile(file)),
                  _ -> continueVerification(),
                  _ -> continueVerification());
            });
      }
    }
  }

  private void continueVerification() {
    isVerifying = false;
    startVerification();
  }

  private void runTask(ShardFiles shard, Executor executor, DiskTask task, Runnable onEnd) {
    busyPartitions.add(shard.partition());
    loop.onCompletion(
        DiskTask.submitTask(executor, task),
        _ -> {
          busyPartitions.remove(shard.partition());
          onEnd.run();
        },
        failure -> {
          LOG.warn(
              "Cannot merge or drop files of partition {}; retrying: {}",
              shard.partition(),
              failure.toString());
          context.metrics().diskFailures.increment();
          loop.schedule(RETRY_DELAY_MS, () -> busyPartitions.remove(shard.partition()));
          onEnd.run();
        });
  }
}
