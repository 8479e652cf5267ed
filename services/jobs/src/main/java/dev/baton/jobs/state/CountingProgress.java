package dev.baton.jobs.state;

import dev.baton.log.Checkpoint;
import dev.baton.metadata.registry.PartitionProgress;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Which events the {@link JobState} has counted: a prefix of each data partition, except its
 * deferred ranges. A commit counts only if it continues exactly there, so each event is counted
 * once, whichever nodes believe that they own the partition.
 */
public final class CountingProgress {
  /** Gets each commit that counts. */
  interface Listener {
    /**
     * {@code deltas} follow {@code horizon}. {@code hasGap} is true if the log lacked some events.
     */
    void onCounted(
        int partition, byte[] deltas, Watermark horizon, boolean hasGap, boolean isDeferred);
  }

  private final Map<Integer, CountedPrefix> prefixes;
  private final Map<DeferredRange.Key, Deque<DeferredRange>> rangesByKey = new LinkedHashMap<>();
  private final Set<DeferredRange.Key> refusedKeys = new LinkedHashSet<>();
  private final Listener listener;

  CountingProgress(
      Map<Integer, CountedPrefix> prefixes, List<DeferredRange> ranges, Listener listener) {
    this.prefixes = new HashMap<>(prefixes);
    this.listener = listener;
    ranges.forEach(this::addRange);
  }

  /** Returns a live view of the data partitions that have a counted commit. */
  public Map<Integer, CountedPrefix> prefixes() {
    return Collections.unmodifiableMap(prefixes);
  }

  /** Returns, by data partition, the prefix that the jobs will not read again. */
  public Map<Integer, PartitionProgress> collectFinishedPrefixes() {
    Map<Integer, PartitionProgress> finished = new TreeMap<>();
    prefixes.forEach((partition, prefix) -> finished.put(partition, prefix.progress()));
    for (DeferredRange range : listOldestRanges()) {
      finished.merge(
          range.key().partition(),
          range.start(),
          (first, second) ->
              first.checkpoint().position().compareTo(second.checkpoint().position()) < 0
                  ? first
                  : second);
    }
    return finished;
  }

  /** Returns the oldest range of each key. */
  public List<DeferredRange> listOldestRanges() {
    return rangesByKey.values().stream().map(Deque::getFirst).toList();
  }

  /** Returns a view of the ranges of {@code key}, oldest first. */
  public Collection<DeferredRange> getRanges(DeferredRange.Key key) {
    Deque<DeferredRange> ranges = rangesByKey.get(key);
    return ranges == null ? List.of() : Collections.unmodifiableCollection(ranges);
  }

  /** Returns a view of the keys of a {@link JobRecord.Refusal} that still have a range. */
  public Set<DeferredRange.Key> refusedKeys() {
    return Collections.unmodifiableSet(refusedKeys);
  }

  void addRefusal(DeferredRange.Key key) {
    if (rangesByKey.containsKey(key)) {
      refusedKeys.add(key);
    }
  }

  List<DeferredRange> listAllRanges() {
    return rangesByKey.values().stream().flatMap(Deque::stream).toList();
  }

  /** Returns what the counted events of an environment cover, up to {@code latest}. */
  Watermark getCoveredHorizon(int environmentId, List<Integer> partitions, Watermark latest) {
    long minVersion = latest.ruleSetVersion();
    long minTimeMs = latest.timeMs();
    for (int partition : partitions) {
      Deque<DeferredRange> ranges =
          rangesByKey.get(new DeferredRange.Key(partition, environmentId));
      Watermark horizon =
          ranges == null ? getPrefix(partition).horizon() : ranges.getFirst().horizon();
      minVersion = Math.min(minVersion, horizon.ruleSetVersion());
      minTimeMs = Math.min(minTimeMs, horizon.timeMs());
    }
    return new Watermark(minVersion, minTimeMs);
  }

  /** Returns a second that the covered horizon of no environment in {@code partition} exceeds. */
  long getCoveredSecond(int partition) {
    return getPrefix(partition).horizon().timeMs() / 1000;
  }

  void applyCommit(Commit commit) {
    CountedPrefix prefix = getPrefix(commit.partition());
    if (commit.previousId() != prefix.lastCommitId()) {
      return;
    }
    listener.onCounted(
        commit.partition(), commit.deltas(), prefix.horizon(), commit.hasGap(), false);
    Checkpoint end = commit.end().checkpoint();
    if (commit.deferredSequences() != null) {
      commit
          .deferredSequences()
          .forEach((environmentId, firstSequence) ->
              addRange(
                  new DeferredRange(
                      new DeferredRange.Key(commit.partition(), environmentId),
                      prefix.progress(),
                      prefix.horizon(),
                      firstSequence,
                      end.sequence())));
    }
    prefixes.put(
        commit.partition(),
        new CountedPrefix(
            commit.id(),
            prefix.progress().advanceTo(end, commit.end().boundaries()),
            commit.horizon()));
  }

  void applyDeferredCommit(JobRecord.DeferredCommit commit) {
    Deque<DeferredRange> ranges = rangesByKey.get(commit.key());
    if (ranges == null || ranges.getFirst().firstSequence() != commit.firstSequence()) {
      return;
    }
    listener.onCounted(
        commit.key().partition(),
        commit.deltas(),
        ranges.getFirst().horizon(),
        commit.hasGap(),
        true);
    removeRanges(commit.key(), commit.endSequence());
  }

  /** Returns whether {@code key} had a deferred event below {@code endSequence}. */
  boolean removeRanges(DeferredRange.Key key, long endSequence) {
    Deque<DeferredRange> ranges = rangesByKey.get(key);
    if (ranges == null || ranges.getFirst().firstSequence() >= endSequence) {
      return false;
    }
    while (!ranges.isEmpty() && ranges.getFirst().firstSequence() < endSequence) {
      DeferredRange range = ranges.removeFirst();
      if (range.endSequence() > endSequence) {
        ranges.addFirst(
            new DeferredRange(
                key, range.start(), range.horizon(), endSequence, range.endSequence()));
      }
    }
    if (ranges.isEmpty()) {
      rangesByKey.remove(key);
      refusedKeys.remove(key);
    }
    return true;
  }

  private void addRange(DeferredRange range) {
    rangesByKey.computeIfAbsent(range.key(), _ -> new ArrayDeque<>()).add(range);
  }

  private CountedPrefix getPrefix(int partition) {
    CountedPrefix prefix = prefixes.get(partition);
    return prefix == null ? CountedPrefix.createEmpty(Checkpoint.START) : prefix;
  }
}
