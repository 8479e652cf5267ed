package dev.baton.scan.metric;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.baton.block.Block;
import dev.baton.scan.MemoryMeter;
import dev.baton.scan.RowSelection;
import dev.baton.scan.metric.MetricField.FormerSeries;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The IDs that cumulative series had before ingest added fields to them. All IDs here omit the
 * start time. Mergeable; not thread-safe.
 */
final class FormerSeriesIds {
  /** Includes the entries that {@link #findSuccessors} adds. */
  private static final int ENTRY_BYTES = 240;

  private final Map<Long, FormerSeries> formerSeriesById = new HashMap<>();
  private final MemoryMeter memory;

  FormerSeriesIds(MemoryMeter memory) {
    this.memory = memory;
  }

  void addRows(Block block, RowSelection rows, long[] seriesIds, long[] startsNs) {
    MetricField.findFormerSeries(block, rows, seriesIds)
        .forEach((position, former) ->
            addEntry(
                MetricField.removeStart(seriesIds[position], startsNs[position]),
                new FormerSeries(
                    MetricField.removeStart(former.seriesId(), startsNs[position]),
                    former.endNs())));
  }

  void writeState(CodedOutputStream output) throws IOException {
    output.writeUInt32NoTag(formerSeriesById.size());
    for (Map.Entry<Long, FormerSeries> entry : formerSeriesById.entrySet()) {
      output.writeFixed64NoTag(entry.getKey());
      output.writeFixed64NoTag(entry.getValue().seriesId());
      output.writeFixed64NoTag(entry.getValue().endNs());
    }
  }

  void mergeState(CodedInputStream input) throws IOException {
    for (int remainingCount = input.readUInt32(); remainingCount > 0; remainingCount--) {
      addEntry(input.readFixed64(), new FormerSeries(input.readFixed64(), input.readFixed64()));
    }
  }

  /**
   * Returns the new ID by former ID. It omits a former series that mixed the totals of several
   * resources: one that has several successors, or that has points after the change.
   */
  Map<Long, Long> findSuccessors(Map<Long, SeriesPoints> seriesById) {
    Map<Long, Long> successorIds = new HashMap<>();
    Set<Long> mixedIds = new HashSet<>();
    formerSeriesById.forEach((seriesId, former) -> {
      if (successorIds.put(former.seriesId(), seriesId) != null) {
        mixedIds.add(former.seriesId());
      }
    });
    seriesById.forEach((seriesId, series) -> {
      long baseId = MetricField.removeStart(seriesId, series.startNs);
      FormerSeries former = formerSeriesById.get(successorIds.get(baseId));
      if (former != null && series.hasEntry((timeNs, _) -> timeNs >= former.endNs())) {
        mixedIds.add(baseId);
      }
    });
    successorIds.keySet().removeAll(mixedIds);
    return successorIds;
  }

  private void addEntry(long seriesId, FormerSeries former) {
    if (formerSeriesById.put(seriesId, former) == null) {
      memory.addBytes(ENTRY_BYTES);
    }
  }
}
