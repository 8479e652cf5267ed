package dev.baton.bookkeeper.server;

import dev.baton.bookkeeper.metadata.BookieStatus;
import dev.baton.bookkeeper.metadata.LedgerRecord;
import dev.baton.common.DurableFiles;
import dev.baton.node.DiskCounter;
import dev.baton.node.NodeContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Decides when a restarted bookie knows enough to rule out that it has lost a confirmed entry.
 *
 * <p>Each entry that it helped to confirm is also on one of its two peers. Only a clean stop proves
 * its own disk complete, because the {@link DiskCounter} lags the appends. After a crash it needs
 * an answer from both peers, and on a stale disk it needs both to have kept theirs. Thread-safe.
 */
final class DiskTrust {
  /** An operator creates this file in the data directory to go on without the missing disks. */
  static final String OVERRIDE_FILE = "accept-data-loss";

  private final Path cleanStopFile;
  private final Path overrideFile;
  private final DiskCounter counter;
  private final boolean isComplete;

  /** Blocks for the metadata. The bookie must acknowledge nothing before this returns. */
  DiskTrust(NodeContext node) throws IOException {
    Path directory = Files.createDirectories(node.dataDirectory().resolve("bookie"));
    cleanStopFile = directory.resolve("clean-stop");
    overrideFile = node.dataDirectory().resolve(OVERRIDE_FILE);
    boolean hasStoppedCleanly = Files.deleteIfExists(cleanStopFile);
    DurableFiles.syncPath(directory);
    counter = new DiskCounter(directory, node.cluster().metadata(), node.self().name());
    isComplete = hasStoppedCleanly && !counter.isStale();
  }

  /** Returns whether the disk is proven to hold every entry that the bookie has acknowledged. */
  boolean isComplete() {
    return isComplete;
  }

  /** Returns whether the disk is proven to be empty or old, and is not restored yet. */
  boolean isStale() {
    return counter.isStale();
  }

  /**
   * Returns whether an entry that neither this bookie nor {@code peers} have was never confirmed.
   */
  boolean isConclusive(List<BookieStatus> peers) {
    boolean hasLostTwoDisks = isStale() && peers.stream().anyMatch(BookieStatus::staleDisk);
    return isComplete
        || (peers.size() == LedgerRecord.COPY_COUNT - 1 && !hasLostTwoDisks)
        || Files.exists(overrideFile);
  }

  /** Records that no ledger is in limbo, so that an override cannot apply to a later fault. */
  void markRestored() throws IOException {
    Files.deleteIfExists(overrideFile);
    counter.markRestored();
  }

  /** Makes every earlier copy of the disk stale. Blocks. */
  void advanceCount() {
    counter.advanceCount();
  }

  /**
   * Must follow the last acknowledgment and then {@link #advanceCount}, on a disk that lacks no
   * entry.
   */
  void recordCleanStop() throws IOException {
    DurableFiles.replaceFile(cleanStopFile, new byte[0]);
  }
}
