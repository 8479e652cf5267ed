package dev.baton.replica.lifecycle;

import static java.util.Objects.requireNonNull;

import dev.baton.log.SequenceRange;
import dev.baton.metadata.registry.Environment;
import dev.baton.metadata.registry.EnvironmentLimits;
import dev.baton.node.StorageMethods;
import dev.baton.replica.ReplicaSettings;
import dev.baton.replica.file.Arrival;
import dev.baton.replica.file.EventFilter;
import dev.baton.replica.file.FileInfo;
import dev.baton.replica.file.FileSet;
import dev.baton.replica.file.HistoryStarts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * Decides which events the limits of the node and of the environments no longer keep. Calls may
 * read indexes, and block.
 */
record RetentionPolicy(ReplicaSettings settings) {
  /**
   * One placed replica during a decision.
   *
   * @param timeMs the present time, as far as both this node's clock and the writer's confirm it
   */
  record Shard(FileSet files, IntFunction<EventFilter> filters, long timeMs) {
    long getStart(int environmentId) {
      return filters.apply(environmentId).firstSequence();
    }

    Shard withStarts(HistoryStarts starts) {
      return new Shard(files, id -> filters.apply(id).raiseStart(starts.getStart(id)), timeMs);
    }
  }

  /**
   * Each step of an environment's start rewrites a file, so environments with equal retention step
   * together, and rarely.
   */
  private static final int STEPS_PER_RETENTION = 16;

  private static final long MAX_STEP_MS = 3_600_000;

  /**
   * Returns the starts that must rise, by partition. {@code environments} are those that have
   * limits.
   */
  Map<Integer, HistoryStarts> planStarts(
      Map<Integer, Shard> shards,
      Collection<Environment> environments,
      StorageMethods.StoredBytes remoteBytes) {
    Map<Integer, Map<Integer, Long>> raised = new TreeMap<>();
    StartSink sink =
        (partition, environmentId, start) -> {
          if (start > requireNonNull(shards.get(partition)).getStart(environmentId)) {
            raised
                .computeIfAbsent(partition, _ -> new TreeMap<>())
                .merge(environmentId, start, Math::max);
          }
        };
    for (Environment environment : environments) {
      long capBytes = findPartitionCapBytes(environment, shards, remoteBytes);
      for (int partition : environment.partitions()) {
        Shard shard = shards.get(partition);
        if (shard != null) {
          long start = findAgeStart(shard, environment);
          sink.raiseStart(
              partition,
              environment.id(),
              capBytes == Long.MAX_VALUE
                  ? start
                  : shard.files().findStartWithin(environment.id(), start, capBytes));
        }
      }
    }
    Map<Integer, HistoryStarts> planned = new TreeMap<>();
    findExpiredEnds(shards)
        .forEach((partition, end) -> planned.put(partition, new HistoryStarts(end, Map.of())));
    // Eviction counts only what the other limits keep.
    Map<Integer, Shard> remaining = new TreeMap<>(shards);
    remaining.replaceAll((partition, shard) ->
        shard.withStarts(
            planned
                .getOrDefault(partition, HistoryStarts.NONE)
                .mergeWith(new HistoryStarts(0, raised.getOrDefault(partition, Map.of())))));
    evictLargestEnvironments(remaining, sink);
    raised.forEach((partition, starts) ->
        planned.merge(partition, new HistoryStarts(0, starts), HistoryStarts::mergeWith));
    return planned;
  }

  /**
   * Returns, by partition, the sequence below which whole files are dropped at feature level 1. The
   * largest replicas lose theirs first.
   */
  Map<Integer, Long> planFileDrops(Map<Integer, Shard> shards) {
    record Suffix(int partition, List<FileInfo> files, long sizeBytes) {}
    Map<Integer, Long> ends = findExpiredEnds(shards);
    Queue<Suffix> largestFirst =
        new PriorityQueue<>(Comparator.comparingLong(Suffix::sizeBytes).reversed());
    shards.forEach((partition, shard) ->
        largestFirst.add(
            new Suffix(
                partition,
                shard.files().manifest().files(),
                shard.files().manifest().sizeBytes())));
    for (long excessBytes = measureExcessBytes(shards); excessBytes > 0; ) {
      Suffix largest = largestFirst.remove();
      FileInfo oldest = largest.files().getFirst();
      excessBytes -= oldest.sizeBytes();
      ends.merge(largest.partition(), oldest.content().endSequence(), Math::max);
      largestFirst.add(
          new Suffix(
              largest.partition(),
              largest.files().subList(1, largest.files().size()),
              largest.sizeBytes() - oldest.sizeBytes()));
    }
    return ends;
  }

  private interface StartSink {
    void raiseStart(int partition, int environmentId, long start);
  }

  private Map<Integer, Long> findExpiredEnds(Map<Integer, Shard> shards) {
    Map<Integer, Long> ends = new TreeMap<>();
    if (settings.maxAgeMs() > 0) {
      shards.forEach((partition, shard) ->
          ends.put(partition, findFileEnd(shard, shard.timeMs() - settings.maxAgeMs())));
      ends.values().removeIf(end -> end == 0);
    }
    return ends;
  }

  /** Returns the end of the last file that arrived before {@code cutoffMs}, or 0. */
  private static long findFileEnd(Shard shard, long cutoffMs) {
    return shard.files().manifest().files().stream()
        .map(FileInfo::content)
        .filter(content -> content.arrivalTimeMs() < cutoffMs)
        .mapToLong(FileInfo.Content::endSequence)
        .max()
        .orElse(0);
  }

  private static long findAgeStart(Shard shard, Environment environment) {
    EnvironmentLimits limits = environment.resolveLimits();
    long start = shard.getStart(environment.id());
    if (limits.retentionSeconds() != null) {
      long retentionMs = TimeUnit.SECONDS.toMillis(limits.retentionSeconds());
      long stepMs = Math.clamp(retentionMs / STEPS_PER_RETENTION, 1, MAX_STEP_MS);
      long cutoffMs = shard.timeMs() / stepMs * stepMs - retentionMs;
      long end =
          shard.files().manifest().arrivals().stream()
              .filter(arrival -> arrival.timeMs() < cutoffMs)
              .mapToLong(Arrival::endSequence)
              .reduce(findFileEnd(shard, cutoffMs), Math::max);
      start =
          shard.files().mayHaveEvents(environment.id(), new SequenceRange(start, end))
              ? end
              : start;
    }
    return start;
  }

  /**
   * Returns the size to which an environment's largest partitions are reduced. One of unknown size
   * counts as empty.
   */
  private static long findPartitionCapBytes(
      Environment environment, Map<Integer, Shard> shards, StorageMethods.StoredBytes remoteBytes) {
    Long maxBytes = environment.resolveLimits().maxStoredBytes();
    if (maxBytes == null) {
      return Long.MAX_VALUE;
    }
    int id = environment.id();
    List<Long> sizes = new ArrayList<>();
    for (int partition : environment.partitions()) {
      Shard shard = shards.get(partition);
      sizes.add(
          shard == null
              ? remoteBytes.partitions().getOrDefault(partition, Map.of()).getOrDefault(id, 0L)
              : shard.files().measureEnvironment(id, shard.getStart(id)));
    }
    return findCapBytes(sizes, maxBytes);
  }

  /** Reduces the largest environments to one common size, each evenly over its partitions. */
  private void evictLargestEnvironments(Map<Integer, Shard> shards, StartSink sink) {
    if (measureExcessBytes(shards) <= 0) {
      return;
    }
    Map<Integer, Map<Integer, Long>> bytesByPartition = new TreeMap<>();
    Map<Integer, Long> bytesByEnvironment = new HashMap<>();
    long overheadBytes = 0;
    for (Map.Entry<Integer, Shard> entry : shards.entrySet()) {
      FileSet files = entry.getValue().files();
      Map<Integer, Long> sizes = files.measureBytes(entry.getValue().filters());
      bytesByPartition.put(entry.getKey(), sizes);
      sizes.forEach((id, sizeBytes) -> bytesByEnvironment.merge(id, sizeBytes, Long::sum));
      overheadBytes +=
          files.manifest().sizeBytes() - sumBytes(files.measureBytes(_ -> EventFilter.ALL));
    }
    if (overheadBytes + sumBytes(bytesByEnvironment) <= settings.maxBytes()) {
      return; // Earlier decisions free enough once their files are rewritten.
    }
    long capBytes =
        findCapBytes(
            bytesByEnvironment.values(),
            Math.max(0, settings.evictionTargetBytes() - overheadBytes));
    bytesByPartition.forEach((partition, sizes) ->
        sizes.forEach((id, sizeBytes) -> {
          double keptFraction = (double) capBytes / requireNonNull(bytesByEnvironment.get(id));
          Shard shard = requireNonNull(shards.get(partition));
          if (keptFraction < 1) {
            sink.raiseStart(
                partition,
                id,
                shard
                    .files()
                    .findStartWithin(id, shard.getStart(id), (long) (sizeBytes * keptFraction)));
          }
        }));
  }

  /** Returns the largest cap under which {@code sizes} add up to at most {@code totalBytes}. */
  private static long findCapBytes(Collection<Long> sizes, long totalBytes) {
    long remainingBytes = totalBytes;
    int remainingCount = sizes.size();
    for (long sizeBytes : sizes.stream().sorted().toList()) {
      if (sizeBytes > remainingBytes / remainingCount) {
        return remainingBytes / remainingCount;
      }
      remainingBytes -= sizeBytes;
      remainingCount--;
    }
    return Long.MAX_VALUE;
  }

  private long measureExcessBytes(Map<Integer, Shard> shards) {
    return settings.maxBytes() == 0
        ? 0
        : shards.values().stream().mapToLong(shard -> shard.files().manifest().sizeBytes()).sum()
            - settings.maxBytes();
  }

  private static long sumBytes(Map<Integer, Long> sizes) {
    return sizes.values().stream().mapToLong(Long::longValue).sum();
  }
}
