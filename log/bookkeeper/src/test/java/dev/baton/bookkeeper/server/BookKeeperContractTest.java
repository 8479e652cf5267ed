package dev.baton.bookkeeper.server;

import dev.baton.bookkeeper.metadata.LedgerRecord;
import dev.baton.log.segment.FsyncAssertions;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentStore;
import dev.baton.log.segment.SegmentStoreContract;
import dev.baton.log.segment.TestSegments;
import dev.baton.metadata.Table;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BookKeeperContractTest extends SegmentStoreContract {
  @TempDir static Path directory;
  private static TestBookies bookies;
  private static SegmentStore writerStore;
  private static SegmentStore otherStore;

  BookKeeperContractTest() {
    super(writerStore, otherStore, bookies::openStore);
  }

  @BeforeAll
  static void startBookies() {
    bookies = new TestBookies(directory, 3);
    writerStore = bookies.openStore();
    otherStore = bookies.openStore();
  }

  @AfterAll
  static void stopBookies() {
    bookies.close();
  }

  @Test
  void confirmsOnlyAfterTwoJournalsAreFsynced() {
    FsyncAssertions.assertTwoFsyncsPrecedeEachAck(
        writerStore.createSegment(TestSegments.createId()).join(), directory, "[\\d-]+\\.journal");
  }

  @Override
  protected void removeFromMetadata(SegmentId segment) {
    Table<LedgerRecord> table = LedgerRecord.getTable("blue");
    String key = LedgerRecord.toKey(LedgerRecord.toLedgerId(segment));
    long version = bookies.metadata.readEntry(table, key).join().orElseThrow().version();
    bookies.metadata.commit(List.of(table.delete(key, version))).join();
  }
}
