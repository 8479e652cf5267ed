package dev.baton.log.write;

import dev.baton.log.Checkpoint;
import dev.baton.log.Position;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentRecord;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The confirmed records of a node's writers that some consumer has not committed, so that readers
 * can do without a log cluster that fails. They outlive their writer. Over the limit, the largest
 * segment loses its oldest records. Confined to the writers' loop.
 */
public final class RetainedRecords {
  private final long maxBytes;
  private final Map<SegmentId, RetainedSegment> segments = new LinkedHashMap<>();
  private final Set<SegmentId> pinnedIds = new HashSet<>();
  private long heapBytes;

  public RetainedRecords(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  public long heapBytes() {
    return heapBytes;
  }

  public List<SegmentId> listSegments() {
    return List.copyOf(segments.keySet());
  }

  /**
   * Returns records as {@code SegmentReader.readRecords} does, or none if the first is not
   * retained.
   */
  public List<SegmentRecord> readRecords(
      SegmentId id, long fromOffset, long endOffset, int maxReadBytes) {
    RetainedSegment segment = segments.get(id);
    return segment == null ? List.of() : segment.readRecords(fromOffset, endOffset, maxReadBytes);
  }

  /** Releases the records of {@code id} below a position that every consumer has committed. */
  public void releaseRecords(SegmentId id, Position committed) {
    if (committed.epoch() == id.epoch()) {
      changeSegment(id, segment -> segment.removeBelow(committed.offset()));
    } else if (committed.epoch() > id.epoch()) {
      changeSegment(id, segment -> segment.removeBelow(Long.MAX_VALUE));
      segments.remove(id);
      unpinSegment(id);
    }
  }

  /** Returns the prefix after which all confirmed records of {@code id} are retained. */
  public Optional<Checkpoint> findStart(SegmentId id) {
    return Optional.ofNullable(segments.get(id)).flatMap(RetainedSegment::findStart);
  }

  public void unpinSegment(SegmentId id) {
    pinnedIds.remove(id);
  }

  /** Makes {@code id} the last to lose records, because they may be the only copy. */
  void pinSegment(SegmentId id) {
    pinnedIds.add(id);
  }

  void addSegment(SegmentId id, Checkpoint start) {
    segments.put(id, new RetainedSegment(start));
  }

  /**
   * Adds a confirmed record, after which the prefix is {@code end} unless a batch is unfinished.
   */
  void addRecord(SegmentId id, SegmentRecord record, @Nullable Checkpoint end) {
    changeSegment(id, segment -> segment.addRecord(record, end));
    while (heapBytes > maxBytes) {
      changeSegment(selectSegmentToShorten(), RetainedSegment::removeOldest);
    }
  }

  private SegmentId selectSegmentToShorten() {
    return segments.entrySet().stream()
        .filter(entry -> entry.getValue().heapBytes() > 0)
        .max(
            Comparator.comparingLong(entry ->
                entry.getValue().heapBytes()
                    - (pinnedIds.contains(entry.getKey()) ? heapBytes : 0)))
        .orElseThrow()
        .getKey();
  }

  private void changeSegment(SegmentId id, Consumer<RetainedSegment> change) {
    RetainedSegment segment = segments.get(id);
    if (segment != null) {
      heapBytes -= segment.heapBytes();
      change.accept(segment);
      heapBytes += segment.heapBytes();
    }
  }
}
