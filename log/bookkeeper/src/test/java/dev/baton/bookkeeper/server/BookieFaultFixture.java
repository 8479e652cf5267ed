package dev.baton.bookkeeper.server;

import static dev.baton.common.Futures.awaitResult;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.bookkeeper.client.BookieConnections;
import dev.baton.common.Conditions;
import dev.baton.common.UnavailableException;
import dev.baton.log.segment.SegmentAppender;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentRecord;
import dev.baton.log.segment.SegmentStore;
import dev.baton.log.segment.TestSegments;
import dev.baton.metadata.Table;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Three fresh bookies and one open segment for each test. */
@Timeout(180)
@Execution(ExecutionMode.CONCURRENT)
abstract class BookieFaultFixture {
  final SegmentId id = TestSegments.createId();
  @TempDir Path directory;
  TestBookies bookies;
  SegmentStore otherStore;
  SegmentAppender appender;

  @BeforeEach
  final void startBookies() {
    bookies = new TestBookies(directory, 3);
    otherStore = bookies.openStore();
    appender = awaitResult(bookies.openStore().createSegment(id));
  }

  @AfterEach
  final void stopBookies() {
    bookies.close();
  }

  final List<SegmentRecord> appendRecords(int count) {
    return TestSegments.appendRecords(appender, count, 1_000);
  }

  final void assertFenceKeepsFailing() throws InterruptedException {
    for (int waitedMs = 0;
        waitedMs < BookieConnections.APPEND_TIMEOUT_MS + 2_500;
        waitedMs += 500) {
      assertThatThrownBy(() -> awaitResult(otherStore.fenceSegment(id)))
          .isInstanceOf(UnavailableException.class);
      Thread.sleep(500);
    }
  }

  final void deleteEntry(Table<?> table, String key) {
    long version = bookies.metadata.readEntry(table, key).join().orElseThrow().version();
    bookies.metadata.commit(List.of(table.delete(key, version))).join();
  }

  final long fenceWithRetries() {
    Conditions.waitUntil(
        "a fence succeeds",
        TestBookies.TIMEOUT,
        () -> otherStore.fenceSegment(id).handle((_, failure) -> failure == null).join());
    return awaitResult(otherStore.fenceSegment(id));
  }
}
