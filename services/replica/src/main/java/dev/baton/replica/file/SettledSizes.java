package dev.baton.replica.file;

import dev.baton.replica.RowAddresses;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * The sizes on which a size limit may erase events of {@code files}. For any cutoff, the runs after
 * it add up to at most what their events take once they are merged and erased. Calls read indexes.
 *
 * @param filters the kept events, by environment ID
 */
public record SettledSizes(FileSet files, IntFunction<EventFilter> filters) {
  /** Returns the sizes by environment ID. */
  public Map<Integer, Long> measureBytes() {
    Map<Integer, Long> sizes = new TreeMap<>();
    for (FileInfo info : files.manifest().files()) {
      DataFile file = files.getFile(info);
      file.listEnvironmentIds()
          .forEach(id -> {
            EventFilter kept = filters.apply(id);
            if (file.settledBlocks.isSettled(id, kept)) {
              sizes.merge(
                  id,
                  file.settledBlocks.scaleBytes(
                      id, file.settledBlocks.measureBytes(id, kept.firstSequence())),
                  Long::sum);
            }
          });
    }
    return sizes;
  }

  /**
   * Returns an environment's kept events in sequence order, and with times that never fall. Row
   * groups of one time form runs of about {@code runBytes}.
   *
   * <p>A row group of several times is split. Only encoding tells the size of a part, so the oldest
   * has the whole size, and a limit drops one part and measures again.
   */
  public List<StoredRun> listRuns(int environmentId, long runBytes) {
    NavigableMap<Long, Long> timesByEnd = collectArrivalTimes();
    EventFilter kept = filters.apply(environmentId);
    List<StoredRun> runs = new ArrayList<>();
    for (FileInfo info : files.manifest().files()) {
      DataFile file = files.getFile(info);
      if (!file.settledBlocks.isSettled(environmentId, kept)) {
        continue;
      }
      long start = Math.max(kept.firstSequence(), info.content().firstSequence());
      for (var block : file.settledBlocks.measureBlocks(environmentId, start).entrySet()) {
        long sizeBytes = file.settledBlocks.scaleBytes(environmentId, block.getValue());
        for (long end : listPartEnds(file, block.getKey(), start, timesByEnd.navigableKeySet())) {
          long timeMs = timesByEnd.ceilingEntry(end).getValue();
          boolean extendsRun =
              !runs.isEmpty()
                  && runs.getLast().arrivalTimeMs() == timeMs
                  && runs.getLast().sizeBytes() < runBytes;
          long earlierBytes = extendsRun ? runs.removeLast().sizeBytes() : 0;
          runs.add(new StoredRun(timeMs, end, earlierBytes + sizeBytes));
          sizeBytes = 0;
        }
        start = block.getKey().endSequence();
      }
    }
    return runs;
  }

  /** Returns the end sequence of the rows of each arrival, from {@code fromSequence} on. */
  private static List<Long> listPartEnds(
      DataFile file, IndexEntry block, long fromSequence, NavigableSet<Long> arrivalEnds) {
    List<Long> ends = new ArrayList<>();
    Set<Long> innerEnds = arrivalEnds.subSet(fromSequence, false, block.endSequence(), false);
    if (!innerEnds.isEmpty()) {
      RowAddresses addresses = file.readAddresses(block);
      int firstRow = addresses.findFirstRow(fromSequence);
      for (long arrivalEnd : innerEnds) {
        int endRow = addresses.findFirstRow(arrivalEnd);
        if (endRow > firstRow) {
          ends.add(addresses.getSequence(endRow - 1) + 1);
          firstRow = endRow;
        }
      }
    }
    ends.add(block.endSequence());
    return ends;
  }

  private NavigableMap<Long, Long> collectArrivalTimes() {
    Manifest manifest = files.manifest();
    NavigableMap<Long, Long> timesByEnd = new TreeMap<>();
    manifest
        .arrivals()
        .forEach(arrival -> timesByEnd.put(arrival.endSequence(), arrival.resolveOrderTimeMs()));
    manifest.files().stream()
        .map(FileInfo::content)
        .forEach(file -> timesByEnd.merge(file.endSequence(), file.arrivalTimeMs(), Math::min));
    long earliestMs = Long.MAX_VALUE;
    for (Map.Entry<Long, Long> entry : timesByEnd.descendingMap().entrySet()) {
      earliestMs = Math.min(earliestMs, entry.getValue());
      entry.setValue(earliestMs);
    }
    return timesByEnd;
  }
}
