package dev.baton.replica.lifecycle;

import dev.baton.common.EventLoop;
import dev.baton.replica.ReplicaSettings;
import dev.baton.replica.file.FileInfo;
import dev.baton.replica.file.Manifest;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;

/** Selects the files that {@link ReplicaSettings} no longer keeps. Confined to the loop. */
final class RetentionPolicy {
  /** A reading of a writer's clock, and this process's monotonic time when it was first seen. */
  private record WriterClock(long appendTimeMs, long seenAtMs) {}

  private final ReplicaSettings settings;
  private final EventLoop loop;
  private final Map<Integer, WriterClock> writerClocks = new HashMap<>();

  RetentionPolicy(ReplicaSettings settings, EventLoop loop) {
    this.settings = settings;
    this.loop = loop;
  }

  /** Returns, for each partition that has expired files, the sequence at which they end. */
  Map<Integer, Long> findExpiredPrefixes(List<Manifest> manifests) {
    Map<Integer, Long> expiredEnds = new TreeMap<>();
    if (settings.maxBytes() > 0) {
      expireBySize(manifests, expiredEnds);
    }
    if (settings.maxAgeMs() > 0) {
      for (Manifest manifest : manifests) {
        long cutoffMs = estimateTimeMs(manifest) - settings.maxAgeMs();
        manifest.files().stream()
            .map(FileInfo::content)
            .filter(content -> content.arrivalTimeMs() < cutoffMs)
            .forEach(content ->
                expiredEnds.merge(manifest.partition(), content.endSequence(), Math::max));
      }
    }
    return expiredEnds;
  }

  private void expireBySize(List<Manifest> manifests, Map<Integer, Long> expiredEnds) {
    record Suffix(int partition, List<FileInfo> files) {}
    long excessBytes =
        manifests.stream().mapToLong(Manifest::sizeBytes).sum() - settings.maxBytes();
    Queue<Suffix> oldestFirst =
        new PriorityQueue<>(
            Comparator.comparingLong(
                suffix -> suffix.files().getFirst().content().arrivalTimeMs()));
    manifests.stream()
        .filter(manifest -> !manifest.files().isEmpty())
        .forEach(manifest -> oldestFirst.add(new Suffix(manifest.partition(), manifest.files())));
    while (excessBytes > 0) {
      Suffix oldest = oldestFirst.remove();
      List<FileInfo> files = oldest.files();
      excessBytes -= files.getFirst().sizeBytes();
      expiredEnds.put(oldest.partition(), files.getFirst().content().endSequence());
      if (files.size() > 1) {
        oldestFirst.add(new Suffix(oldest.partition(), files.subList(1, files.size())));
      }
    }
  }

  /**
   * Takes the earlier of this node's time and the writer's, so that one wrong clock deletes
   * nothing.
   */
  private long estimateTimeMs(Manifest manifest) {
    WriterClock clock = writerClocks.get(manifest.partition());
    if (clock == null || clock.appendTimeMs() != manifest.lastAppendTimeMs()) {
      clock = new WriterClock(manifest.lastAppendTimeMs(), loop.monotonicMs());
      writerClocks.put(manifest.partition(), clock);
    }
    return Math.min(
        loop.wallClockMs(), clock.appendTimeMs() + loop.monotonicMs() - clock.seenAtMs());
  }
}
