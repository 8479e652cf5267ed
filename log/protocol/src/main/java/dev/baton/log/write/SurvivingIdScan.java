package dev.baton.log.write;

import static java.util.Objects.requireNonNull;

import dev.baton.common.Futures;
import dev.baton.common.UnavailableException;
import dev.baton.log.Checkpoint;
import dev.baton.log.LogMismatchException;
import dev.baton.log.Position;
import dev.baton.log.TrimmedRecordsException;
import dev.baton.log.format.IdRun;
import dev.baton.log.format.LogRecord;
import dev.baton.log.format.RecordCodec;
import dev.baton.log.route.LostRange;
import dev.baton.log.route.Route;
import dev.baton.log.route.Segment;
import dev.baton.log.route.SegmentCopy;
import dev.baton.log.route.SegmentState;
import dev.baton.log.segment.Availability;
import dev.baton.log.segment.SegmentRecord;
import dev.baton.log.state.PartitionState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects the batch IDs that a standby lacks from the segments before a lost one, once. It reads
 * their readable ranges from the newest, until one has a whole snapshot. Confined to the context's
 * loop.
 */
final class SurvivingIdScan {
  private static final Logger LOG = LoggerFactory.getLogger(SurvivingIdScan.class);
  private static final long PROBE_TIMEOUT_MS = 1_000;

  /** Consecutive records of {@code segment}, to be read from {@code copy} if that is present. */
  private record Range(
      Segment segment, @Nullable SegmentCopy copy, long firstOffset, long endOffset) {
    Position getStart() {
      return new Position(segment.id().epoch(), firstOffset);
    }

    Position getEnd() {
      return new Position(segment.id().epoch(), endOffset);
    }
  }

  private final WriterContext context;
  private final Abandonment.Predecessors predecessors;
  private final Position knownEnd;
  private final List<IdRun> runs = new ArrayList<>();

  /** Ascending; those that are not read yet. */
  private final List<Range> ranges = new ArrayList<>();

  SurvivingIdScan(
      WriterContext context, PartitionState standbyState, Abandonment.Predecessors predecessors) {
    this.context = context;
    this.predecessors = predecessors;
    this.knownEnd =
        standbyState.window().idCount() == 0 ? Checkpoint.START.position() : standbyState.end();
  }

  /**
   * Completes with unordered runs. Those from snapshots may include IDs of the ranges that are
   * being abandoned.
   *
   * @param route as it is stored, without the present abandonment
   */
  CompletableFuture<List<IdRun>> readRuns(Route route) {
    // Older snapshots have IDs that an earlier abandonment removed, and whose resends must be
    // stored.
    int firstEpoch =
        route
            .findStartAfter(SurvivingIdScan::endsWithIdRemoval)
            .map(start -> start.position().epoch())
            .orElse(route.segments().getFirst().id().epoch());
    predecessors.segments().stream()
        .filter(segment -> segment.id().epoch() >= firstEpoch)
        .forEach(this::addRanges);
    ranges.removeIf(range ->
        range.firstOffset() >= range.endOffset() || range.getEnd().compareTo(knownEnd) <= 0);
    return scanRemainingRanges().thenApply(_ -> runs);
  }

  private static boolean endsWithIdRemoval(Segment segment) {
    return segment.isAbandoned()
        || (segment.state() instanceof SegmentState.Evacuated evacuated
            && evacuated.reason().equals(SegmentState.Abandoned.REASON));
  }

  private void addRanges(Segment segment) {
    SegmentCopy copy = segment.copy();
    long endOffset = requireNonNull(segment.end()).position().offset();
    long copiedOffset = copy == null ? endOffset : copy.start().position().offset();
    long offset = segment.isWhollyAbandoned() ? endOffset : 0;
    for (LostRange lost : segment.listLostRanges()) {
      ranges.add(new Range(segment, null, offset, Math.min(lost.firstOffset(), copiedOffset)));
      offset = lost.end().position().offset();
    }
    ranges.add(new Range(segment, null, offset, copiedOffset));
    ranges.add(new Range(segment, copy, copiedOffset, endOffset));
  }

  private CompletableFuture<Void> scanRemainingRanges() {
    if (ranges.isEmpty()) {
      return CompletableFuture.allOf();
    }
    Range range = ranges.removeLast();
    return readRecords(range, range.endOffset() - 1)
        .thenComposeAsync(records -> scanRange(range, records.getLast()), context.loop())
        .exceptionallyCompose(failure -> skipIfLost(range, Futures.unwrapCause(failure)))
        .thenComposeAsync(_ -> scanRemainingRanges(), context.loop());
  }

  private CompletableFuture<Void> scanRange(Range range, SegmentRecord last) {
    Position start = range.getStart();
    // Strictly above, because a copy lacks the snapshot with which its original may begin.
    if (RecordCodec.decodeRecord(range.segment().id(), last) instanceof LogRecord.Stamped stamped
        && stamped.stamp().recoveryStart().compareTo(start) > 0) {
      start = stamped.stamp().recoveryStart();
      ranges.clear();
    }
    return collectRuns(range, Collections.max(List.of(start, knownEnd)))
        .exceptionallyComposeAsync(
            failure ->
                Futures.unwrapCause(failure) instanceof TrimmedRecordsException
                    ? collectRuns(
                        range,
                        Collections.max(List.of(range.getStart(), predecessors.retainedStart())))
                    : CompletableFuture.failedFuture(failure),
            context.loop());
  }

  private CompletableFuture<Void> collectRuns(Range range, Position from) {
    if (from.compareTo(range.getEnd()) >= 0) {
      return CompletableFuture.allOf();
    }
    return readRecords(range, from.offset())
        .thenComposeAsync(
            records -> {
              records.forEach(record ->
                  runs.addAll(
                      LogReplay.listRuns(RecordCodec.decodeRecord(range.segment().id(), record))));
              return collectRuns(range, new Position(from.epoch(), records.getLast().offset() + 1));
            },
            context.loop());
  }

  private CompletableFuture<List<SegmentRecord>> readRecords(Range range, long fromOffset) {
    SegmentCopy copy = range.copy();
    return copy != null
        ? copy.readRecords(context.stores(), fromOffset)
        : context.useReader(
            range.segment(),
            reader ->
                reader.readRecords(
                    fromOffset, range.endOffset(), context.limits().maxGroupBytes()));
  }

  /** A second failed log cluster cannot be abandoned first, because that needs a running writer. */
  private CompletableFuture<Void> skipIfLost(Range range, Throwable failure) {
    SegmentCopy copy = range.copy();
    return context
        .stores()
        .getStore(copy == null ? range.segment().logCluster() : copy.logCluster())
        .thenCompose(store -> store.probeServers(PROBE_TIMEOUT_MS))
        .exceptionally(_ -> Availability.NO_QUORUM)
        .thenAccept(availability -> {
          if (availability != Availability.NO_QUORUM
              && !(failure instanceof LogMismatchException)) {
            throw new UnavailableException(
                "cannot read the batch IDs of segment %s: %s; start its missing log servers, if need be on empty disks, and repeat the command"
                    .formatted(range.segment().id(), failure.getMessage()),
                failure);
          }
          LOG.warn(
              "The batch IDs of segment {} are lost: {}",
              range.segment().id(),
              failure.getMessage());
        });
  }
}
