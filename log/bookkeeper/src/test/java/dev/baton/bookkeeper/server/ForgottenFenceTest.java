package dev.baton.bookkeeper.server;

import static dev.baton.common.Futures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.bookkeeper.client.BookieConnections;
import dev.baton.bookkeeper.metadata.LedgerRecord;
import dev.baton.common.Conditions;
import dev.baton.log.segment.SegmentRecord;
import dev.baton.log.segment.TestSegments;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** In each case stock bookies confirm an append of a fenced writer. */
class ForgottenFenceTest extends BookieFaultFixture {
  @Test
  void fenceOfAnEmptyLedgerSurvivesARestart() {
    assertThat(fenceWithRetries()).isZero();
    bookies.restartAllBookies();
    TestSegments.assertAppendFails(appender);
  }

  @Test
  void deletedLedgerStaysFencedAfterARestart() {
    appendRecords(3);
    awaitResult(otherStore.deleteSegment(id));
    BookieConnections connections = bookies.openConnections();
    Conditions.waitUntil(
        "all bookies have deleted the ledger",
        TestBookies.TIMEOUT,
        () ->
            IntStream.range(0, 3)
                .allMatch(index ->
                    connections
                        .readLastEntry("blue-" + index, LedgerRecord.toLedgerId(id))
                        .join()
                        .isEmpty()));
    bookies.restartAllBookies();
    TestSegments.assertAppendFails(appender);
  }

  @Test
  void wipedBookieAndOneThatMissedTheFenceConfirmNothing() throws IOException {
    appendRecords(3);
    bookies.stopBookie(2);
    assertThat(fenceWithRetries()).isEqualTo(3);
    bookies.stopBookie(0);
    bookies.stopBookie(1);
    bookies.wipeDisk(1);
    bookies.startBookie(1);
    bookies.startBookie(2);
    TestSegments.assertAppendFails(appender);
  }

  /** The control case: the failures above are not mere effects of the restarts. */
  @Test
  void unfencedWriterContinuesAfterAllBookiesRestart() {
    List<SegmentRecord> appended = new ArrayList<>(appendRecords(200));
    bookies.restartAllBookies();
    appended.addAll(appendRecords(3));
    assertThat(fenceWithRetries()).isEqualTo(203);
    TestSegments.assertReadable(otherStore, id, appended);
  }
}
