package dev.baton.bookkeeper.server;

import dev.baton.log.segment.FsyncAssertions;
import dev.baton.log.segment.SegmentStore;
import dev.baton.log.segment.SegmentStoreContract;
import dev.baton.log.segment.TestSegments;
import java.nio.file.Path;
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
}
