package dev.baton.log.state;

import dev.baton.log.format.EnvironmentEntry;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The newest entry of each environment in a partition. Not thread-safe. */
public final class EnvironmentTable {
  private final Map<Integer, EnvironmentEntry> entriesById = new HashMap<>();
  private final NavigableSet<EnvironmentEntry> entriesInChangeOrder =
      new TreeSet<>(
          Comparator.comparingLong(EnvironmentEntry::batchCount)
              .thenComparingInt(EnvironmentEntry::environmentId));

  public int entryCount() {
    return entriesById.size();
  }

  /** Returns zeros for an unknown environment. */
  public EnvironmentEntry getEntry(int environmentId) {
    EnvironmentEntry entry = entriesById.get(environmentId);
    return entry == null ? new EnvironmentEntry(environmentId, 0, 0, 0, 0) : entry;
  }

  /**
   * Returns the entries that changed when the partition had at least {@code minBatchCount} batches.
   */
  public List<EnvironmentEntry> copyEntries(long minBatchCount) {
    return List.copyOf(
        entriesInChangeOrder.tailSet(
            new EnvironmentEntry(Integer.MIN_VALUE, minBatchCount, 0, 0, 0)));
  }

  public void mergeEntries(List<EnvironmentEntry> entries) {
    for (EnvironmentEntry entry : entries) {
      EnvironmentEntry previous = getEntry(entry.environmentId());
      if (entry.isNewerThan(previous)) {
        entriesInChangeOrder.remove(previous);
        entriesInChangeOrder.add(entry);
        entriesById.put(entry.environmentId(), entry);
      }
    }
  }
}
