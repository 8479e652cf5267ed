package dev.baton.controller.abandon;

import static java.util.Objects.requireNonNull;

import dev.baton.common.Futures;
import dev.baton.common.UnavailableException;
import dev.baton.log.Checkpoint;
import dev.baton.log.LogMismatchException;
import dev.baton.log.format.LogRecord;
import dev.baton.log.format.RecordCodec;
import dev.baton.log.route.LostRange;
import dev.baton.log.route.Segment;
import dev.baton.log.segment.SegmentReader;
import dev.baton.log.segment.SegmentRecord;
import dev.baton.log.segment.SegmentStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Finds the records that a log cluster has lost of an ended segment, by reading the rest. */
record LostRangeScan(Segment segment, SegmentReader reader) {
  /**
   * Returns the ranges from {@code firstLostOffset} on, or none if the whole segment is to be given
   * up. Blocks, and throws if a read fails without evidence of a loss.
   */
  List<LostRange> findRanges(long firstLostOffset, boolean isLastRecordLost) {
    Checkpoint end = requireNonNull(segment.end());
    // An earlier abandonment may have ended the stored records below that.
    Optional<LostRange> suffix = segment.findLostSuffix();
    long endOffset = suffix.map(LostRange::firstOffset).orElse(end.position().offset());
    Optional<Long> firstSequence = findSequenceAt(firstLostOffset);
    if (isLastRecordLost) {
      return firstSequence.map(sequence -> new LostRange(firstLostOffset, sequence, end)).stream()
          .toList();
    }
    List<LostRange> ranges = new ArrayList<>();
    long sequence = firstSequence.orElse(0L);
    LostRange open = null;
    for (long offset = firstLostOffset; offset < endOffset; ) {
      List<SegmentRecord> records = readRecords(offset, endOffset);
      if (records.isEmpty()) {
        open = open == null ? new LostRange(offset, sequence, end) : open;
        offset++;
      }
      for (SegmentRecord record : records) {
        offset = record.offset() + 1;
        // A reader can verify batches only from a stamp on, so the range includes its record.
        Checkpoint prefix = RecordCodec.decodePrefix(segment.id(), record).orElse(null);
        if (prefix != null) {
          sequence = prefix.sequence();
          if (open != null) {
            ranges.add(new LostRange(open.firstOffset(), open.firstSequence(), prefix));
            open = null;
          }
        }
      }
    }
    Optional.ofNullable(open).or(() -> suffix).ifPresent(ranges::add);
    if (ranges.isEmpty()) {
      throw new UnavailableException(
          "offset %d of segment %s was reported as lost, but is readable; repeat the command"
              .formatted(firstLostOffset, segment.id()));
    }
    return ranges;
  }

  /** Returns the number of events before {@code offset}, if the record before it tells. */
  private Optional<Long> findSequenceAt(long offset) {
    List<SegmentRecord> records = offset == 0 ? List.of() : readRecords(offset - 1, offset);
    return !records.isEmpty()
            && RecordCodec.decodeRecord(segment.id(), records.getFirst())
                instanceof LogRecord.Stamped stamped
        ? Optional.of(stamped.stamp().sequence())
        : Optional.empty();
  }

  private List<SegmentRecord> readRecords(long fromOffset, long endOffset) {
    try {
      return Futures.awaitResult(
          reader.readRecords(fromOffset, endOffset, SegmentStore.MAX_RECORD_BYTES));
    } catch (LogMismatchException _) {
      return List.of();
    }
  }
}
