package dev.baton.bookkeeper.server;

import static dev.baton.common.Futures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.baton.bookkeeper.client.BookieConnections;
import dev.baton.bookkeeper.client.EntryRange;
import dev.baton.bookkeeper.client.StoredEntry;
import dev.baton.bookkeeper.metadata.LedgerRecord;
import dev.baton.common.Conditions;
import dev.baton.common.JsonFile;
import dev.baton.common.Polling;
import dev.baton.common.StoredFormat;
import dev.baton.log.Checkpoint;
import dev.baton.log.LostRecordsException;
import dev.baton.log.Position;
import dev.baton.log.route.LostRange;
import dev.baton.log.route.Route;
import dev.baton.log.route.Segment;
import dev.baton.log.route.SegmentState;
import dev.baton.log.segment.HealthCheck;
import dev.baton.log.segment.SegmentAppender;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentRecord;
import dev.baton.log.segment.TestSegments;
import dev.baton.metadata.Table;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.NodeCondition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;

/** Bookies that lack entries, because of their disks or their downtime. */
class LostEntriesTest extends BookieFaultFixture {
  @Test
  void emptyDiskCannotShortenASegment() throws Exception {
    bookies.stopBookie(2);
    List<SegmentRecord> appended = appendRecords(11);
    bookies.stopBookie(1);
    bookies.wipeDisk(1);
    assertFenceWaitsForTheOnlyCopy(appended);
  }

  @Test
  void oldDiskCannotShortenASegment() throws Exception {
    Path oldDisk = directory.resolve("old-disk");
    List<SegmentRecord> appended = appendAroundDiskCopy(oldDisk);
    bookies.wipeDisk(1);
    Files.move(oldDisk, bookies.getDisk(1));
    assertFenceWaitsForTheOnlyCopy(appended);
  }

  @Test
  void rollbackThatTheCounterMissesCannotShortenASegment() throws Exception {
    Path oldDisk = directory.resolve("old-disk");
    List<SegmentRecord> appended = appendAroundDiskCopy(oldDisk);
    Files.copy(
        bookies.getDisk(1).resolve("bookie/disk-counter"),
        oldDisk.resolve("bookie/disk-counter"),
        StandardCopyOption.REPLACE_EXISTING);

    bookies.wipeDisk(1);
    Files.move(oldDisk, bookies.getDisk(1));

    assertFenceWaitsForTheOnlyCopy(appended);
  }

  @Test
  void twoLostDisksBlockTheFenceUntilAnOperatorAcceptsTheLoss() throws Exception {
    appendRecords(3);
    bookies.stopBookie(2);
    appendRecords(10);
    for (int index = 0; index < 2; index++) {
      bookies.stopBookie(index);
      bookies.wipeDisk(index);
    }
    IntStream.range(0, 3).forEach(bookies::startBookie);

    assertFenceKeepsFailing();
    assertThat(awaitResult(otherStore.checkHealth()))
        .anyMatch(check ->
            check.outcome() == HealthCheck.Outcome.FAILED
                && check.remedy().contains("baton log-cluster abandon blue"));

    awaitResult(otherStore.listSegments())
        .forEach(lost -> awaitResult(otherStore.discardSegment(lost)));
    bookies.waitUntilReady(0);
    bookies.waitUntilReady(1);
    assertThat(awaitResult(otherStore.checkHealth()))
        .noneMatch(check -> check.outcome() == HealthCheck.Outcome.FAILED);
  }

  @Test
  void closedSegmentThatNoBookieHasFailsTheHealthCheckUntilItIsDiscarded() throws IOException {
    appendRecords(5);
    awaitResult(appender.closeSegment());
    for (int index = 0; index < 3; index++) {
      bookies.stopBookie(index);
      bookies.wipeDisk(index);
    }
    IntStream.range(0, 3).forEach(bookies::startBookie);

    Conditions.waitUntil(
        "a check names the lost record",
        TestBookies.TIMEOUT,
        () ->
            awaitResult(otherStore.checkHealth()).stream()
                .anyMatch(check ->
                    check.threatensRecords()
                        && check.detail().contains("no log server has offset 0")));
    assertThat(awaitResult(otherStore.findLostOffsets())).isEqualTo(Map.of(id, 0L));
    assertThatThrownBy(() -> awaitResult(otherStore.openReader(id).readRecords(0, 5, 1)))
        .isInstanceOf(LostRecordsException.class);

    awaitResult(otherStore.discardSegment(id));
    IntStream.range(0, 3).forEach(bookies::waitUntilReady);
    assertThat(awaitResult(otherStore.checkHealth())).noneMatch(HealthCheck::threatensRecords);
  }

  @Test
  void bookiesAreReadyOnceTheLostRecordsOfAKeptSegmentAreAbandoned() throws IOException {
    appendRecords(5);
    awaitResult(appender.closeSegment());
    for (int index = 0; index < 3; index++) {
      bookies.stopBookie(index);
      bookies.wipeDisk(index);
    }
    IntStream.range(0, 3).forEach(bookies::startBookie);
    bookies.waitForCondition(0, NodeCondition.Kind.DAMAGE, "no log server has offset 0");

    abandonBelow(2);
    bookies.waitForCondition(0, NodeCondition.Kind.DAMAGE, "no log server has offset 2");
    abandonBelow(5);

    IntStream.range(0, 3).forEach(bookies::waitUntilReady);
    assertThat(awaitResult(otherStore.checkHealth())).noneMatch(HealthCheck::threatensRecords);
  }

  private void abandonBelow(long offset) {
    LostRange range =
        new LostRange(0, 0, new Checkpoint(new Position(id.epoch(), offset), offset, 0));
    Segment segment =
        Segment.ofOpen(id, "blue", "ingest-1")
            .withState(
                new SegmentState.Abandoned(
                    new Checkpoint(new Position(id.epoch(), 5), 5, 0), List.of(range)));
    awaitResult(
        bookies.metadata.updateEntry(
            Tables.ROUTES,
            Table.formatKey(id.partition()),
            _ -> new Route(id.partition(), id.epoch() + 1, List.of(segment))));
  }

  @Test
  void bookieOnACopiedDiskIsPartOfAQuorumOnceItIsReady() throws IOException {
    appendRecords(5);
    bookies.stopBookie(1);
    Path copy = directory.resolve("copy");
    FileUtils.copyDirectory(bookies.getDisk(1).toFile(), copy.toFile());
    bookies.wipeDisk(1);
    Files.move(copy, bookies.getDisk(1));
    bookies.startBookie(1);
    bookies.waitUntilReady(1);
    bookies.stopBookie(0);

    assertThat(fenceWithRetries()).isEqualTo(5);
  }

  @Test
  void twoRestartedBookiesWithTheirDisksAreAQuorum() {
    appendRecords(5);
    IntStream.range(0, 3).parallel().forEach(bookies::stopBookie);
    bookies.startBookie(0);
    bookies.startBookie(1);
    assertThat(fenceWithRetries()).isEqualTo(5);
    TestSegments.appendRecords(
        awaitResult(otherStore.createSegment(TestSegments.createId())), 1, 10);
  }

  @Test
  void rebootedBookieWaitsForBothPeersWithoutATimeLimit() throws Exception {
    Path oldDisk = directory.resolve("old-disk");
    List<SegmentRecord> appended = appendAroundDiskCopy(oldDisk);
    rollBackJournal(oldDisk);
    new JsonFile<>(
            bookies.getDisk(1).resolve("bookie/boot-id"), new StoredFormat("BOOT", 1), String.class)
        .writeValue("an earlier boot");
    bookies.stopBookie(0);
    bookies.startBookie(2);
    bookies.startBookie(1);
    // A second start must not end the wait.
    bookies.stopBookie(1);
    bookies.startBookie(1);

    for (int round = 0; round < 5; round++) {
      assertFenceKeepsFailing();
    }
    assertThat(bookies.listProblems(1).toString()).contains("rebooted", "abandon blue");

    bookies.startBookie(0);
    assertThat(fenceWithRetries()).isEqualTo(TestSegments.getEnd(appended));
  }

  @Test
  void rollbackWithoutARebootCannotShortenASegment() throws Exception {
    Path oldDisk = directory.resolve("old-disk");
    long end = TestSegments.getEnd(appendAroundDiskCopy(oldDisk));
    rollBackJournal(oldDisk);
    bookies.stopBookie(0);
    bookies.startBookie(2);
    bookies.startBookie(1);
    Polling.waitUntil(
        TestBookies.TIMEOUT.toMillis(),
        () -> otherStore.fenceSegment(id).handle((_, failure) -> failure == null).join());
    bookies.startBookie(0);

    assertThat(fenceWithRetries()).as("the end of the fenced segment").isEqualTo(end);
  }

  @Test
  void killedBookieWaitsForBothPeersIfItsVolumeIsRolledBack() throws Exception {
    Path oldDisk = directory.resolve("old-disk");
    List<SegmentRecord> appended = new ArrayList<>(appendRecords(1));
    bookies.stopBookie(1);
    FileUtils.copyDirectory(bookies.getDisk(1).toFile(), oldDisk.toFile());
    bookies.startBookie(1);
    bookies.stopBookie(2);
    appended.addAll(appendRecords(10));
    bookies.killBookie(1);
    rollBackJournal(oldDisk);
    bookies.stopBookie(0);
    bookies.startBookie(2);
    bookies.startBookie(1);
    // A second start must not end the wait.
    bookies.killBookie(1);
    bookies.startBookie(1);

    assertFenceKeepsFailing();
    bookies.startBookie(0);
    assertThat(fenceWithRetries()).isEqualTo(TestSegments.getEnd(appended));
  }

  @Test
  void killedBookieIsPartOfAQuorum() throws IOException {
    bookies.stopBookie(2);
    appendRecords(5);
    bookies.killBookie(1);
    bookies.stopBookie(0);
    bookies.startBookie(2);
    bookies.startBookie(1);

    assertThat(fenceWithRetries()).isEqualTo(5);
  }

  @Test
  void openSegmentRegainsItsThirdCopyAfterDowntimeAndAfterAWipe() throws IOException {
    List<SegmentRecord> appended = new ArrayList<>(appendRecords(100));
    bookies.stopBookie(2);
    appended.addAll(appendRecords(300));
    bookies.startBookie(2);
    appended.addAll(appendRecords(100));
    bookies.waitUntilReady(2);
    bookies.stopBookie(1);
    bookies.wipeDisk(1);
    appended.addAll(appendRecords(100));
    bookies.startBookie(1);
    bookies.waitUntilReady(1);
    BookieConnections connections = bookies.openConnections();
    for (String bookie : List.of("blue-1", "blue-2")) {
      List<StoredEntry> stored = new ArrayList<>();
      for (int offset = 0; offset < 600; offset += 200) {
        stored.addAll(
            awaitResult(
                connections.readEntries(
                    bookie,
                    new EntryRange(
                        LedgerRecord.toLedgerId(id), offset, offset + 200, 1 << 20, false))));
      }
      assertThat(stored)
          .extracting(StoredEntry::payload)
          .containsExactlyElementsOf(appended.stream().map(SegmentRecord::bytes).toList());
    }
  }

  /** The bookie fences the open segment, so the test begins a new one as a writer would. */
  @Test
  void appendsContinueWhileABookieReturnsEmpty() throws IOException {
    List<SegmentRecord> appended = new ArrayList<>(appendRecords(10));
    bookies.stopBookie(1);
    bookies.wipeDisk(1);
    CompletableFuture<Void> start = CompletableFuture.runAsync(() -> bookies.startBookie(1));
    Polling.waitUntil(
        TestBookies.TIMEOUT.toMillis(),
        () -> catchThrowable(() -> appended.addAll(appendRecords(1))) != null);
    start.join();

    assertThat(fenceWithRetries()).isGreaterThanOrEqualTo(TestSegments.getEnd(appended));
    SegmentId nextId = TestSegments.createId();
    SegmentAppender next = awaitResult(otherStore.createSegment(nextId));
    List<SegmentRecord> later = new ArrayList<>();
    Conditions.waitUntil(
        "the bookie is ready",
        TestBookies.TIMEOUT,
        () -> {
          later.addAll(TestSegments.appendRecords(next, 1, 10));
          return bookies.listProblems(1).isEmpty();
        });

    bookies.stopBookie(0);
    later.addAll(TestSegments.appendRecords(next, 1, 10));
    TestSegments.assertReadable(otherStore, id, appended);
    TestSegments.assertReadable(otherStore, nextId, later);
  }

  @Test
  void refusesToStartOnTheDiskOfAnotherBookie() throws IOException {
    bookies.stopBookie(0);
    bookies.stopBookie(1);
    bookies.wipeDisk(1);
    Files.move(bookies.getDisk(0), bookies.getDisk(1));
    assertThatThrownBy(() -> bookies.startBookie(1))
        .hasMessageContaining("another log server or cluster than blue-1");
  }

  /**
   * Copies the disk of bookie 1 after one record, appends ten more without bookie 2, and stops
   * both.
   */
  private List<SegmentRecord> appendAroundDiskCopy(Path oldDisk) throws IOException {
    List<SegmentRecord> appended = new ArrayList<>(appendRecords(1));
    bookies.stopBookie(1);
    FileUtils.copyDirectory(bookies.getDisk(1).toFile(), oldDisk.toFile());
    bookies.startBookie(1);
    bookies.stopBookie(2);
    appended.addAll(appendRecords(10));
    bookies.stopBookie(1);
    return appended;
  }

  /** Like a block-level snapshot of the last second, it keeps the sentinel and the count. */
  private void rollBackJournal(Path oldDisk) throws IOException {
    Path target = bookies.getDisk(1).resolve("bookie");
    FileUtils.deleteDirectory(target.resolve("journal").toFile());
    for (String name : List.of("journal", "journal-manifest", "journal-tail")) {
      Files.move(
          oldDisk.resolve("bookie", name),
          target.resolve(name),
          StandardCopyOption.REPLACE_EXISTING);
    }
    // The snapshot is of a running server, as bookie 0 still is.
    Files.copy(
        bookies.getDisk(0).resolve("bookie/boot-id"),
        target.resolve("boot-id"),
        StandardCopyOption.REPLACE_EXISTING);
  }

  /** Bookie 0 has the records, bookie 1 has lost them, and bookie 2 never had them. */
  private void assertFenceWaitsForTheOnlyCopy(List<SegmentRecord> appended)
      throws InterruptedException {
    bookies.stopBookie(0);
    bookies.startBookie(2);
    // A second start must not make the stale disk look current.
    bookies.startBookie(1);
    bookies.stopBookie(1);
    bookies.startBookie(1);
    assertFenceKeepsFailing();
    assertThat(bookies.listProblems(1)).isNotEmpty();
    bookies.startBookie(0);
    assertThat(fenceWithRetries()).isEqualTo(TestSegments.getEnd(appended));
    TestSegments.assertReadable(otherStore, id, appended);
  }
}
