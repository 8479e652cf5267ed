package dev.baton.scan.metric;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.baton.block.Block;
import dev.baton.scan.MemoryMeter;
import dev.baton.scan.RowSelection;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides whether the first point that a query sees of a cumulative series is the first that the
 * series ever had. Mergeable; not thread-safe.
 */
public final class SeriesStarts {
  private static final int ENTRY_BYTES = 96;

  /** The points of one export are less than this apart. */
  private static final long EXPORT_DURATION_NS = 500_000_000;

  private final long scanStartNs;
  private final MemoryMeter memory;
  private final Map<Long, Long> firstTimesByStartNs = new HashMap<>();

  /** The query reads every point from {@code scanStartNs} on. */
  public SeriesStarts(long scanStartNs, MemoryMeter memory) {
    this.scanStartNs = scanStartNs;
    this.memory = memory;
  }

  /** Records points of any metric, also those that the query's filters exclude. */
  public void addRows(Block block, RowSelection rows) {
    PointFields fields = new PointFields(block, rows);
    long[] startsNs = fields.readIntegers(PointFields.START_TIME);
    long[] timesNs = fields.readTimesNs();
    for (int position = 0; position < startsNs.length; position++) {
      if (startsNs[position] != 0 && startsNs[position] < scanStartNs) {
        addPoint(startsNs[position], timesNs[position]);
      }
    }
  }

  public void writeState(CodedOutputStream output) throws IOException {
    output.writeUInt32NoTag(firstTimesByStartNs.size());
    for (Map.Entry<Long, Long> entry : firstTimesByStartNs.entrySet()) {
      output.writeFixed64NoTag(entry.getKey());
      output.writeFixed64NoTag(entry.getValue());
    }
  }

  public void mergeState(CodedInputStream input) throws IOException {
    for (int remainingCount = input.readUInt32(); remainingCount > 0; remainingCount--) {
      addPoint(input.readFixed64(), input.readFixed64());
    }
  }

  /**
   * Some SDKs give every series the start time of its process. Such a series is new if its process
   * has exported before without it, unless its own interval is so long that a previous point would
   * lie before the scan.
   *
   * @param intervalNs the time from its first point to its second, or 0 if it has only one
   */
  boolean isNewSeries(long startNs, long firstTimeNs, long intervalNs) {
    boolean hasProcessExported =
        firstTimeNs - firstTimesByStartNs.getOrDefault(startNs, firstTimeNs) >= EXPORT_DURATION_NS;
    return startNs != 0
        && (startNs >= scanStartNs
            || (hasProcessExported && firstTimeNs - intervalNs >= scanStartNs));
  }

  private void addPoint(long startNs, long timeNs) {
    Long firstTimeNs = firstTimesByStartNs.get(startNs);
    if (firstTimeNs == null) {
      memory.addBytes(ENTRY_BYTES);
    }
    if (firstTimeNs == null || timeNs < firstTimeNs) {
      firstTimesByStartNs.put(startNs, timeNs);
    }
  }
}
