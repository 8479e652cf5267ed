package dev.baton.kafka.fence;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.Futures;
import dev.baton.common.UnavailableException;
import dev.baton.kafka.metadata.PartitionSegments;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentRecord;
import dev.baton.log.segment.TestSegments;
import dev.baton.log.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One segment's writer, with fences, trims and end queries at random times, and a record of their
 * results.
 */
final class SimulatedSegment {
  private static final int DURATION_MS = 200;

  private final Simulation simulation;
  private final FaultyLog log;
  private final ChainReader reader;
  private final List<Long> ackedOffsets = new ArrayList<>();
  private final Set<Long> fencedEnds = new TreeSet<>();
  private final List<Long> reportedEnds = new ArrayList<>();
  private final List<Throwable> failures = new ArrayList<>();
  private PartitionSegments extents = new PartitionSegments(0, List.of());
  private int sentCount;

  SimulatedSegment(Simulation simulation, FaultyLog log, SegmentId id) {
    this.simulation = simulation;
    this.log = log;
    reader = new ChainReader(log, id);
    scheduleActions(
        1,
        () ->
            observe(
                ChainAppender.openChain(log, id),
                appender -> {
                  extents = extents.withSegment(id, appender.getOpenOffset());
                  scheduleActions(simulation.random().nextInt(30), () -> appendRecord(appender));
                  scheduleActions(simulation.random().nextInt(4), this::fenceSegment);
                  scheduleActions(simulation.random().nextInt(3), this::trimSegment);
                  scheduleActions(
                      3,
                      () ->
                          observe(
                              reader.findEnd(getFirstOffset(), this.log.getEnd()),
                              reportedEnds::add));
                }));
  }

  void fenceSegment() {
    if (!extents.extents().isEmpty()) {
      observe(reader.fenceSegment(getFirstOffset()), fencedEnds::add);
    }
  }

  /** Returns the kind of outcome. */
  String checkInvariants() {
    assertThat(failures)
        .as("OnlyTransientFailures")
        .allMatch(UnavailableException.class::isInstance);
    if (extents.extents().isEmpty()) {
      return "never created";
    }
    assertThat(fencedEnds).as("FencesAgree").hasSize(1);
    List<SegmentRecord> stored = readRecords(fencedEnds.iterator().next());
    List<Long> offsets = stored.stream().map(SegmentRecord::offset).toList();
    assertThat(stored.stream().map(record -> (int) record.bytes()[0]).toList())
        .as("PrefixOfAppends")
        .isEqualTo(IntStream.range(0, stored.size()).boxed().toList());
    assertThat(offsets.stream().limit(ackedOffsets.size()).toList())
        .as("NoLoss")
        .isEqualTo(ackedOffsets);
    assertThat(reportedEnds)
        .as("ConfirmedEndsAreFinal")
        .allMatch(end -> end == 0 || offsets.contains(end - 1));
    return stored.isEmpty()
        ? "empty"
        : stored.size() == ackedOffsets.size()
            ? "ends at the last ack"
            : "keeps records without an ack";
  }

  private void appendRecord(ChainAppender appender) {
    observe(appender.appendRecord(new byte[] {(byte) sentCount++}), ackedOffsets::add);
  }

  private void trimSegment() {
    if (!ackedOffsets.isEmpty()) {
      extents =
          extents.withTrimOffset(
              reader.segment(),
              simulation.drawElement(ackedOffsets) + simulation.random().nextInt(2));
    }
  }

  private List<SegmentRecord> readRecords(long end) {
    List<SegmentRecord> stored = new ArrayList<>();
    for (long offset = 0; offset < end; offset = TestSegments.getEnd(stored)) {
      CompletableFuture<List<SegmentRecord>> read =
          reader.readRecords(offset, end, simulation.random().nextInt(8));
      simulation.advanceTime(1_000);
      stored.addAll(read.resultNow());
    }
    return stored;
  }

  private long getFirstOffset() {
    return extents.extents().getFirst().firstOffset();
  }

  private void scheduleActions(int count, Runnable action) {
    for (int index = 0; index < count; index++) {
      simulation.schedule(simulation.random().nextInt(DURATION_MS), action);
    }
  }

  private <T> void observe(CompletableFuture<T> future, Consumer<T> onSuccess) {
    future
        .thenAccept(onSuccess)
        .whenComplete((_, failure) -> {
          if (failure != null) {
            failures.add(Futures.unwrapCause(failure));
          }
        });
  }
}
