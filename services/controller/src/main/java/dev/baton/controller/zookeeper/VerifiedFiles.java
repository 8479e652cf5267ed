package dev.baton.controller.zookeeper;

import dev.baton.common.CorruptDataException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * The snapshot and the logs from which ZooKeeper would recover, found to be complete. ZooKeeper
 * itself takes most invalid records for the end of a file, and continues with the next.
 */
record VerifiedFiles(long snapshotZxid, List<LogScan> logs) {
  /**
   * Reads the files in {@code directory} without changing them. They may grow meanwhile.
   *
   * @throws CorruptDataException if they have a gap, or lack anything that {@code expected} lists
   */
  static VerifiedFiles verifyDirectory(Path directory, SyncRecord expected) throws IOException {
    long snapshotZxid = verifySnapshot(directory);
    if (snapshotZxid < expected.snapshotZxid()) {
      throw new CorruptDataException(
          directory.resolve(Util.makeSnapshotName(expected.snapshotZxid()))
              + " is missing or invalid");
    }
    List<LogScan> logs = new ArrayList<>();
    Set<Long> missingZxids = new TreeSet<>(expected.withSnapshot(snapshotZxid).syncedZxids());
    long lastZxid = snapshotZxid;
    for (File file : FileTxnLog.getLogFiles(directory.toFile().listFiles(), snapshotZxid)) {
      if (snapshotZxid == SyncRecord.NO_SNAPSHOT) {
        throw new CorruptDataException("no valid snapshot precedes " + file);
      }
      logs.add(LogScan.scanFile(file.toPath()));
      for (long zxid : logs.getLast().zxids()) {
        if (zxid > lastZxid + 1 && ZxidUtils.getCounterFromZxid(zxid) != 1) {
          throw new CorruptDataException(
              "transaction 0x%x in %s does not continue transaction 0x%x"
                  .formatted(zxid, file, lastZxid));
        }
        lastZxid = Math.max(lastZxid, zxid);
        missingZxids.remove(zxid);
      }
    }
    if (!missingZxids.isEmpty()) {
      throw new CorruptDataException(
          "the synced transaction 0x%x is missing or invalid in the logs of %s"
              .formatted(missingZxids.iterator().next(), directory));
    }
    return new VerifiedFiles(snapshotZxid, logs);
  }

  /** Without a {@link SyncRecord}, only its shape tells a torn tail from damage. */
  void requirePlausibleTails() {
    for (LogScan log : logs) {
      if (log.tail() == LogScan.Tail.INVALID) {
        throw new CorruptDataException(
            "%s is invalid at byte %d".formatted(log.file(), log.validBytes()));
      }
    }
  }

  /**
   * Makes all valid records durable, since ZooKeeper will vote with them, and returns their record.
   */
  SyncRecord syncLogs() throws IOException {
    SyncRecord synced = SyncRecord.EMPTY.withSnapshot(snapshotZxid);
    for (LogScan log : logs) {
      log.truncateAndSync();
      for (long zxid : log.zxids()) {
        synced = synced.withLogEnd(zxid);
      }
    }
    return synced;
  }

  private static long verifySnapshot(Path directory) throws IOException {
    FileSnap snapshots = new FileSnap(directory.toFile());
    File newest = snapshots.findMostRecentSnapshot();
    long zxid;
    try {
      zxid = snapshots.deserialize(new DataTree(), new HashMap<>());
    } catch (RuntimeException e) {
      throw new CorruptDataException(newest + " is malformed", e);
    }
    // ZooKeeper would load an older one into the tree that the newest has partly filled.
    if (newest != null
        && zxid != Util.getZxidFromName(newest.getName(), FileSnap.SNAPSHOT_FILE_PREFIX)) {
      throw new CorruptDataException(newest + " fails its checksum");
    }
    return zxid;
  }
}
