package dev.baton.log.segment;

import static dev.baton.common.Conditions.waitUntil;
import static dev.baton.common.Futures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.Futures;
import dev.baton.common.UnavailableException;
import dev.baton.log.LogMismatchException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What every {@link SegmentStore} must do. */
@Timeout(120)
public abstract class SegmentStoreContract {
  private static final int TRIAL_COUNT = 40;

  private final SegmentId id = TestSegments.createId();

  private final SegmentStore writerStore;
  private final SegmentStore otherStore;
  private final Supplier<SegmentStore> openStore;

  /**
   * Takes clients of one log cluster.
   *
   * @param writerStore creates segments and appends to them
   * @param otherStore belongs to another process, which reads, fences, trims and deletes
   * @param openStore returns a new client, which the test closes
   */
  protected SegmentStoreContract(
      SegmentStore writerStore, SegmentStore otherStore, Supplier<SegmentStore> openStore) {
    this.writerStore = writerStore;
    this.otherStore = otherStore;
    this.openStore = openStore;
  }

  @Test
  final void callsInFlightAtCloseAndLaterCallsFailAsUnavailable() {
    SegmentStore store = openStore.get();
    SegmentAppender appender = awaitResult(store.createSegment(id));
    long end = TestSegments.getEnd(TestSegments.appendRecords(appender, 1, 10));
    Supplier<List<CompletableFuture<?>>> calls =
        () ->
            List.of(
                appender.appendRecord(new byte[10]),
                store.openReader(id).readRecords(0, end, 100),
                store.openReader(id).readConfirmedEnd(0),
                store.createSegment(TestSegments.createId()),
                store.fenceSegment(id),
                store.checkHealth(),
                appender.closeSegment());
    List<CompletableFuture<?>> inFlight = calls.get();
    store.close();
    waitUntil(
        "the calls in flight complete",
        Duration.ofSeconds(30),
        () -> inFlight.stream().allMatch(CompletableFuture::isDone));
    for (CompletableFuture<?> call : calls.get()) {
      assertThatThrownBy(() -> awaitResult(call)).isInstanceOf(UnavailableException.class);
    }
  }

  @Test
  final void confirmsPipelinedAppendsInOrderAndReadsThemBack() {
    List<SegmentRecord> appended = TestSegments.appendRecords(createSegment(), 300, 1_000);
    assertThat(appended).extracting(SegmentRecord::offset).isSorted().doesNotHaveDuplicates();
    assertThat(appended.getFirst().offset()).isNotNegative();
    TestSegments.assertReadable(otherStore, id, appended);
  }

  @Test
  final void searchFindsALaterSegmentOnceItHasABatch() {
    SegmentId laterId = new SegmentId(id.partition(), 1_000, id.nonce());
    LaterSegments later =
        new LaterSegments(
            IntStream.range(0, TestSegments.PARTITION_COUNT)
                .boxed()
                .collect(Collectors.toMap(partition -> partition, _ -> laterId.epoch())));
    SegmentAppender appender = TestSegments.createWithHeader(writerStore, laterId);
    assertThat(awaitResult(otherStore.searchSegments(later)).segment()).isNull();

    TestSegments.appendBatch(appender);
    removeFromMetadata(laterId);

    assertThat(awaitResult(otherStore.searchSegments(later)).segment()).isEqualTo(laterId);
  }

  /** Removes the engine's record of {@code segment}, as a restore of older metadata does. */
  protected void removeFromMetadata(SegmentId segment) {}

  @Test
  final void storesEmptyAndLargestRecords() {
    SegmentAppender appender = createSegment();
    List<SegmentRecord> appended = new ArrayList<>(TestSegments.appendRecords(appender, 1, 0));
    appended.addAll(TestSegments.appendRecords(appender, 12, SegmentStore.MAX_RECORD_BYTES));
    TestSegments.assertReadable(otherStore, id, appended);
    assertThatThrownBy(() -> appender.appendRecord(new byte[SegmentStore.MAX_RECORD_BYTES + 1]))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  final void readRespectsOffsetsAndMaxBytes() {
    List<SegmentRecord> appended = TestSegments.appendRecords(createSegment(), 20, 10_000);
    try (SegmentReader reader = otherStore.openReader(id)) {
      long end = TestSegments.getEnd(appended);
      assertThat(awaitResult(reader.readRecords(appended.get(4).offset() + 1, end, 1)))
          .extracting(SegmentRecord::offset)
          .containsExactly(appended.get(5).offset());
      assertThat(awaitResult(reader.readRecords(0, end, 35_000))).hasSizeBetween(1, 4);
      assertThat(
              awaitResult(
                  reader.readRecords(
                      appended.get(7).offset(), appended.get(7).offset() + 1, 1 << 20)))
          .extracting(SegmentRecord::offset)
          .containsExactly(appended.get(7).offset());
    }
  }

  @Test
  final void fenceStopsTheAppenderForGood() {
    SegmentAppender appender = createSegment();
    long end = TestSegments.getEnd(TestSegments.appendRecords(appender, 3, 100));
    assertThat(fenceSegment()).isEqualTo(end);
    TestSegments.assertAppendFails(appender);
    TestSegments.assertAppendFails(appender);
    appender.closeSegment().exceptionally(_ -> null).join();
    assertThat(fenceSegment()).isEqualTo(end);
    assertThat(readConfirmedEnd(0)).isEqualTo(end);
    assertThat(readConfirmedEnd(end)).isEqualTo(end);
  }

  @Test
  final void fencesAnEmptySegment() {
    SegmentAppender appender = createSegment();
    assertThat(readConfirmedEnd(0)).isZero();
    assertThat(fenceSegment()).isZero();
    TestSegments.assertAppendFails(appender);
    assertThat(fenceSegment()).isZero();
  }

  @Test
  final void concurrentFencesAgreeOnAnEndThatCoversEveryConfirmedAppend() {
    SegmentAppender appender = createSegment();
    List<SegmentRecord> confirmed = new CopyOnWriteArrayList<>();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              while (true) {
                confirmed.addAll(TestSegments.appendRecords(appender, 3, 2_000));
              }
            },
            Thread::startVirtualThread);
    waitUntil("appends are confirmed", Duration.ofSeconds(30), () -> confirmed.size() > 10);
    List<Long> ends =
        awaitResult(
            Futures.collectAll(
                List.of(
                    otherStore.fenceSegment(id),
                    writerStore.fenceSegment(id),
                    otherStore.fenceSegment(id))));
    assertThatThrownBy(() -> awaitResult(writer)).isInstanceOf(UnavailableException.class);
    assertThat(ends).containsOnly(ends.getFirst());
    assertThat(ends.getFirst()).isGreaterThanOrEqualTo(TestSegments.getEnd(confirmed));
    assertThat(TestSegments.getEnd(TestSegments.readRecords(otherStore, id, 0, ends.getFirst())))
        .isEqualTo(ends.getFirst());
    TestSegments.assertReadable(otherStore, id, confirmed);
  }

  @Test
  final void closeWaitsForAppendsInFlightAndFixesTheEnd() {
    SegmentAppender appender = createSegment();
    appender.appendRecord(new byte[100]);
    CompletableFuture<Long> last = appender.appendRecord(new byte[100]);
    awaitResult(appender.closeSegment());
    TestSegments.assertAppendFails(appender);
    assertThat(readConfirmedEnd(0)).isEqualTo(awaitResult(last) + 1);
    assertThat(fenceSegment()).isEqualTo(awaitResult(last) + 1);
  }

  @Test
  final void confirmedEndLagsAtMostOneAppendAndDoesNotFence() {
    SegmentAppender appender = createSegment();
    long firstEnd = awaitResult(appender.appendRecord(new byte[10])) + 1;
    long secondEnd = awaitResult(appender.appendRecord(new byte[10])) + 1;
    assertThat(readConfirmedEnd(0)).isIn(firstEnd, secondEnd);
    assertThat(readConfirmedEnd(secondEnd)).isEqualTo(secondEnd);
    assertThat(awaitResult(appender.appendRecord(new byte[10]))).isGreaterThanOrEqualTo(secondEnd);
  }

  @Test
  final void trimDiscardsOnlyRecordsBelowTheOffset() {
    List<SegmentRecord> appended = TestSegments.appendRecords(createSegment(), 400, 100);
    awaitResult(otherStore.trimSegment(id, appended.get(300).offset()));
    awaitResult(otherStore.trimSegment(id, appended.get(200).offset()));
    waitUntilReadIsMismatch(TestSegments.getEnd(appended));
    TestSegments.assertReadable(otherStore, id, appended.subList(300, 400));
  }

  @Test
  final void fenceFindsTheEndOfAFullyTrimmedSegment() {
    long end = TestSegments.getEnd(TestSegments.appendRecords(createSegment(), 256, 100));
    awaitResult(otherStore.trimSegment(id, end));
    waitUntilReadIsMismatch(end);
    assertThat(fenceSegment()).isEqualTo(end);
    awaitResult(otherStore.trimSegment(id, end));
    assertThat(fenceSegment()).isEqualTo(end);
  }

  @Test
  final void deleteFencesAndRemovesTheSegment() {
    SegmentAppender appender = createSegment();
    long end = TestSegments.getEnd(TestSegments.appendRecords(appender, 2, 100));
    assertThat(awaitResult(otherStore.listSegments())).contains(id);
    awaitResult(otherStore.deleteSegment(id));
    awaitResult(otherStore.deleteSegment(id));
    TestSegments.assertAppendFails(appender);
    assertThat(awaitResult(otherStore.listSegments())).doesNotContain(id);
    waitUntilReadIsMismatch(end);
  }

  @Test
  final void deletingTrialSegmentsLeavesThePartitionsRecords() {
    List<SegmentRecord> appended = TestSegments.appendRecords(createSegment(), 3, 100);
    // An engine may place any of them beside the partition.
    for (int index = 0; index < TRIAL_COUNT; index++) {
      SegmentId trial = new SegmentId(-1 - index, 1, id.nonce());
      TestSegments.appendRecords(awaitResult(writerStore.createSegment(trial)), 1, 100);
      awaitResult(otherStore.deleteSegment(trial));
    }
    TestSegments.assertReadable(otherStore, id, appended);
  }

  @Test
  final void aSegmentThatNeverExistedIsAMismatch() {
    assertThatThrownBy(this::fenceSegment).isInstanceOf(LogMismatchException.class);
    assertThatThrownBy(() -> readConfirmedEnd(0)).isInstanceOf(LogMismatchException.class);
    assertThatThrownBy(() -> TestSegments.readRecords(otherStore, id, 0, 1))
        .isInstanceOf(LogMismatchException.class);
  }

  /** A pending successor, and two contenders for one epoch, exist beside the current segment. */
  @Test
  final void segmentsOfOnePartitionAreIndependent() {
    SegmentAppender current = createSegment();
    SegmentId winnerId = new SegmentId(id.partition(), id.epoch() + 1, id.nonce());
    SegmentId loserId = new SegmentId(id.partition(), id.epoch() + 1, id.nonce() + 1);
    SegmentAppender winner = awaitResult(otherStore.createSegment(winnerId));
    SegmentAppender loser = awaitResult(writerStore.createSegment(loserId));
    List<SegmentRecord> currentRecords = new ArrayList<>();
    List<SegmentRecord> winnerRecords = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      winnerRecords.addAll(TestSegments.appendRecords(winner, 2, 100));
      TestSegments.appendRecords(loser, 2, 100);
      currentRecords.addAll(TestSegments.appendRecords(current, 2, 100));
    }
    awaitResult(otherStore.deleteSegment(loserId));
    assertThat(fenceSegment()).isEqualTo(TestSegments.getEnd(currentRecords));
    TestSegments.assertReadable(otherStore, id, currentRecords);
    awaitResult(otherStore.trimSegment(id, TestSegments.getEnd(currentRecords)));
    awaitResult(otherStore.deleteSegment(id));
    winnerRecords.addAll(TestSegments.appendRecords(winner, 2, 100));
    TestSegments.assertReadable(writerStore, winnerId, winnerRecords);
  }

  @Test
  final void aHealthyClusterFailsNoCheck() {
    assertThat(awaitResult(otherStore.checkHealth()))
        .isNotEmpty()
        .noneMatch(check -> check.outcome() == HealthCheck.Outcome.FAILED);
  }

  private SegmentAppender createSegment() {
    return awaitResult(writerStore.createSegment(id));
  }

  private long fenceSegment() {
    return awaitResult(otherStore.fenceSegment(id));
  }

  private long readConfirmedEnd(long knownEnd) {
    try (SegmentReader reader = otherStore.openReader(id)) {
      return awaitResult(reader.readConfirmedEnd(knownEnd));
    }
  }

  private void waitUntilReadIsMismatch(long end) {
    waitUntil(
        "a read from offset 0 is a mismatch",
        Duration.ofSeconds(30),
        () -> {
          try (SegmentReader reader = otherStore.openReader(id)) {
            return reader
                .readRecords(0, end, 1_000)
                .handle((_, failure) ->
                    failure != null && Futures.unwrapCause(failure) instanceof LogMismatchException)
                .join();
          }
        });
  }
}
