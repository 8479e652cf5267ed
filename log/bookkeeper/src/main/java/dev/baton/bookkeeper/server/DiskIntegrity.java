package dev.baton.bookkeeper.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.bookkeeper.metadata.BookieStatus;
import dev.baton.bookkeeper.metadata.LedgerRecord;
import dev.baton.common.DurableFiles;
import dev.baton.engine.DiskCounter;
import dev.baton.node.NodeContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;

/**
 * Decides when a restarted bookie knows enough to rule out that it has lost a confirmed entry.
 *
 * <p>Each entry that it helped to confirm is also on one of its two peers. The {@link DiskCounter}
 * lags the appends, so a restored copy of the directory may lack entries although its count is
 * current. Unless the disk is intact, the bookie needs an answer from both peers, and on a stale
 * disk it needs both to have kept theirs. One thread at a time may change it.
 */
final class DiskIntegrity {
  /** An operator creates this file in the data directory to continue without the missing disks. */
  static final String OVERRIDE_FILE = "accept-data-loss";

  /** An empty file. No tool that copies files can keep its inode number and change time. */
  private final Path sentinelFile;

  private final Path identityFile;
  private final Path overrideFile;
  private final DiskCounter counter;
  private volatile boolean isIntact;

  /** Blocks for the metadata. The bookie must acknowledge nothing before this returns. */
  DiskIntegrity(NodeContext node, String logCluster) throws IOException {
    Path directory = Files.createDirectories(node.dataDirectory().resolve("bookie"));
    DurableFiles.syncPath(node.dataDirectory());
    sentinelFile = directory.resolve("sentinel");
    identityFile = directory.resolve("sentinel-identity");
    overrideFile = node.dataDirectory().resolve(OVERRIDE_FILE);
    counter = new DiskCounter(directory, node, logCluster, "bookkeeper");
    isIntact =
        !counter.isStale()
            && Files.exists(sentinelFile)
            && Files.exists(identityFile)
            && Arrays.equals(Files.readAllBytes(identityFile), readSentinelIdentity());
  }

  /** Returns whether the disk's count is current, and its files are the originals. */
  boolean isIntact() {
    return isIntact;
  }

  /** Returns whether the disk is proven to be empty or old, and is not restored yet. */
  boolean isStale() {
    return counter.isStale();
  }

  /**
   * Returns whether an entry that neither this bookie nor {@code peers} have was never confirmed.
   */
  boolean canProveEntryAbsent(List<BookieStatus> peers) {
    boolean hasLostTwoDisks = isStale() && peers.stream().anyMatch(BookieStatus::staleDisk);
    return isIntact
        || (peers.size() == LedgerRecord.COPY_COUNT - 1 && !hasLostTwoDisks)
        || Files.exists(overrideFile);
  }

  /**
   * Records that no ledger is in limbo, and withdraws an override before a later fault can use it.
   */
  void markRestored() throws IOException {
    Files.deleteIfExists(overrideFile);
    if (!isIntact) {
      DurableFiles.replaceFile(sentinelFile, new byte[0]);
      DurableFiles.replaceFile(identityFile, readSentinelIdentity());
      counter.markRestored();
      isIntact = true;
    }
  }

  /** Makes every earlier copy of the disk stale. Blocks. */
  void advanceCount() {
    counter.advanceCount();
  }

  private byte[] readSentinelIdentity() throws IOException {
    return new TreeMap<>(Files.readAttributes(sentinelFile, "unix:ino,ctime"))
        .toString()
        .getBytes(UTF_8);
  }
}
