package dev.baton.log.write;

import static java.util.Objects.requireNonNull;

import dev.baton.log.Checkpoint;
import dev.baton.log.LogMismatchException;
import dev.baton.log.Position;
import dev.baton.log.format.IdRun;
import dev.baton.log.format.LogRecord;
import dev.baton.log.format.RecordCodec;
import dev.baton.log.format.RecordState;
import dev.baton.log.route.Route;
import dev.baton.log.route.Segment;
import dev.baton.log.route.SegmentCopy;
import dev.baton.log.route.SegmentState;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentRecord;
import dev.baton.log.segment.SegmentStore;
import dev.baton.log.state.EnvironmentTable;
import dev.baton.log.state.PartitionState;
import dev.baton.log.state.StateDelta;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a state lacks up to the fenced end of its partition, once. The replay starts at the
 * state's end or at the last record's recovery start, whichever is later, so a warm standby reads
 * almost nothing.
 */
final class LogReplay {
  private final WriterContext context;
  private final PartitionState state;
  private final List<IdRun> runs = new ArrayList<>();
  private final EnvironmentTable environments = new EnvironmentTable();
  private @Nullable StateDelta recovered;

  LogReplay(WriterContext context, PartitionState state) {
    this.context = context;
    this.state = state;
  }

  /** Reads the record before {@code endOffset}. A segment of a route has at least its header. */
  CompletableFuture<LogRecord> readLastRecord(Segment segment, long endOffset) {
    if (endOffset == 0) {
      throw new LogMismatchException("segment " + segment.id() + " has lost its header");
    }
    return context
        .useReader(
            segment,
            reader -> reader.readRecords(endOffset - 1, endOffset, SegmentStore.MAX_RECORD_BYTES))
        .thenApply(records -> RecordCodec.decodeRecord(segment.id(), records.getLast()));
  }

  /**
   * Reads up to {@code end}, the end of the route's current segment, whose last record is {@code
   * last}.
   */
  CompletableFuture<Void> recoverState(Route route, Position end, LogRecord last) {
    if (state.end().compareTo(end) > 0) {
      throw new LogMismatchException(
          "partition %d ends at %s, but was confirmed up to %s"
              .formatted(route.partition(), end, state.end()));
    }
    List<Segment> segments = route.withoutPending().segments();
    return findLastStamp(route, segments.size() - 1, last)
        .thenComposeAsync(
            stamp -> {
              Position start = Collections.max(List.of(state.end(), stamp.recoveryStart()));
              return replaySegments(segments, start, end)
                  .thenRunAsync(
                      () -> {
                        runs.sort(Comparator.comparingLong(IdRun::firstIndex));
                        recovered =
                            new StateDelta(runs, true, end, stamp, environments.copyEntries(0));
                      },
                      context.loop());
            },
            context.loop());
  }

  Checkpoint getRecoveredEnd() {
    StateDelta delta = requireNonNull(recovered);
    return delta.stamp().toCheckpoint(delta.end());
  }

  /**
   * Advances the state, once the route records the recovered end. Until then an evacuation may
   * record a lower one, and the state would have the IDs of batches that do not count.
   */
  void applyRecoveredState() {
    StateDelta delta = requireNonNull(recovered);
    state.extendPrefix(delta.runs(), delta.end(), delta.stamp());
    state.environments().mergeEntries(delta.environments());
  }

  /** Searches backward through segments that hold only headers. */
  private CompletableFuture<RecordState> findLastStamp(Route route, int index, LogRecord last) {
    if (last instanceof LogRecord.Stamped stamped) {
      return CompletableFuture.completedFuture(stamped.stamp());
    }
    if (index == 0) {
      return CompletableFuture.completedFuture(RecordState.INITIAL);
    }
    Segment previous = route.segments().get(index - 1);
    if (previous.state() instanceof SegmentState.Abandoned abandoned) {
      Position start = new Position(route.segments().get(index).id().epoch(), 0);
      return CompletableFuture.completedFuture(
          RecordState.afterGap(abandoned.end(), route.nextEpoch(), start));
    }
    return readLastRecord(previous, requireNonNull(previous.end()).position().offset())
        .thenCompose(record -> findLastStamp(route, index - 1, record));
  }

  private CompletableFuture<Void> replaySegments(
      List<Segment> segments, Position start, Position end) {
    SegmentId first = segments.getFirst().id();
    if (first.epoch() > start.epoch()) {
      throw new LogMismatchException(
          "recovery needs position %s, but the route starts at segment %s".formatted(start, first));
    }
    CompletableFuture<Void> replayed = CompletableFuture.completedFuture(null);
    for (Segment segment : segments) {
      long fromOffset = segment.id().epoch() == start.epoch() ? start.offset() : 0;
      long endOffset = segment.end() == null ? end.offset() : segment.end().position().offset();
      if (segment.id().epoch() >= start.epoch() && fromOffset < endOffset) {
        replayed = replayed.thenCompose(_ -> replaySegment(segment, fromOffset, endOffset));
      }
    }
    return replayed;
  }

  private CompletableFuture<Void> replaySegment(Segment segment, long fromOffset, long endOffset) {
    SegmentCopy copy = segment.copy();
    // A copy lacks the snapshot with which its original may begin.
    if (copy != null && fromOffset > 0 && copy.containsOffset(fromOffset)) {
      return replayRecords(
              segment.id(),
              offset -> copy.readRecords(context.stores(), offset),
              fromOffset,
              endOffset)
          .exceptionallyCompose(_ -> replayOriginal(segment, fromOffset, endOffset));
    }
    return replayOriginal(segment, fromOffset, endOffset);
  }

  private CompletableFuture<Void> replayOriginal(Segment segment, long fromOffset, long endOffset) {
    int maxBytes = context.limits().maxGroupBytes();
    return segment.isAbandoned()
        ? CompletableFuture.allOf()
        : context.useReader(
            segment,
            reader ->
                replayRecords(
                    segment.id(),
                    offset -> reader.readRecords(offset, endOffset, maxBytes),
                    fromOffset,
                    endOffset));
  }

  private CompletableFuture<Void> replayRecords(
      SegmentId id,
      LongFunction<CompletableFuture<List<SegmentRecord>>> reader,
      long fromOffset,
      long endOffset) {
    if (fromOffset >= endOffset) {
      return CompletableFuture.completedFuture(null);
    }
    return reader
        .apply(fromOffset)
        .thenComposeAsync(
            records -> {
              records.forEach(record -> collectRuns(RecordCodec.decodeRecord(id, record)));
              return replayRecords(id, reader, records.getLast().offset() + 1, endOffset);
            },
            context.loop());
  }

  private void collectRuns(LogRecord record) {
    runs.addAll(listRuns(record));
    if (record instanceof LogRecord.Stamped stamped) {
      environments.mergeEntries(stamped.environments());
    }
  }

  /** Returns the IDs of the batches of {@code record}, and those of its snapshot slice. */
  static List<IdRun> listRuns(LogRecord record) {
    List<IdRun> recordRuns = new ArrayList<>();
    if (record instanceof LogRecord.Stamped stamped) {
      recordRuns.add(stamped.collectBatchIds());
    }
    if (record instanceof LogRecord.Group group) {
      recordRuns.addAll(group.snapshotSlice());
    }
    return recordRuns;
  }
}
