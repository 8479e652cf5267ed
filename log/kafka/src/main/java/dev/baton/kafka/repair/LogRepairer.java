package dev.baton.kafka.repair;

import dev.baton.common.CorruptDataException;
import dev.baton.common.DurableFiles;
import dev.baton.kafka.repair.LogState.Integrity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * Changes the files of logs that Kafka has not opened. Each method returns the log's new state, and
 * a crash within it leaves files that the next start repairs again.
 */
record LogRepairer(BrokerDirectory disk) {
  /** Keeps the log's valid prefix, or moves the log aside if it has none that Kafka could use. */
  LogState keepValidPrefix(VerifiedLog log, String topicId) throws IOException {
    if (!log.isUsable() || !Files.exists(log.directory().path())) {
      disk.moveLogAside(log.directory(), disk.getReplacedDirectory());
      return LogState.ofEmpty(Integrity.INTACT, "");
    }
    truncateTail(log);
    log.directory().writeDescription(topicId, log.epochs());
    return describeRepairedLog(log.state(), topicId, log.state().endOffset());
  }

  /**
   * Makes {@code log} equal to the copy at {@code source}. Throws {@link CorruptDataException} if
   * that is not as {@code expected}.
   *
   * @param archive where to move the log if it is replaced as a whole
   */
  LogState copyLog(
      VerifiedLog log, String topicId, LogSource source, LogState expected, Path archive)
      throws IOException {
    LogState local = log.state();
    // Two copies that end in the same epoch are prefixes of the log of that epoch's leader.
    boolean isPrefix =
        log.isUsable()
            && local.startOffset() < local.endOffset()
            && local.lastEpoch() == expected.lastEpoch()
            && expected.startOffset() <= local.endOffset()
            && local.endOffset() <= expected.endOffset();
    VerifiedLog copy =
        downloadLog(
            log.directory().getName(),
            source,
            expected,
            isPrefix ? local.endOffset() : expected.startOffset(),
            !isPrefix);
    if (isPrefix) {
      keepValidPrefix(log, topicId);
      for (Path segment : copy.directory().listSegments()) {
        Files.move(
            segment,
            log.directory().path().resolve(segment.getFileName()),
            StandardCopyOption.ATOMIC_MOVE);
      }
      DurableFiles.syncPath(log.directory().path());
      return describeRepairedLog(local, topicId, expected.endOffset());
    }
    copy.directory().writeDescription(topicId, copy.epochs());
    disk.moveLogAside(log.directory(), archive);
    Files.move(copy.directory().path(), log.directory().path(), StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncPath(disk.getKafkaDirectory());
    return describeRepairedLog(copy.state(), topicId, expected.endOffset());
  }

  private VerifiedLog downloadLog(
      String name, LogSource source, LogState expected, long startOffset, boolean includesSnapshot)
      throws IOException {
    // A suffix of the metadata log is verified as a partition is, without a snapshot.
    LogDirectory staging = disk.createStagingLog(includesSnapshot ? name : name + ".suffix");
    String snapshot = expected.snapshot();
    if (includesSnapshot && snapshot != null) {
      DurableFiles.replaceFile(
          staging.path().resolve(Path.of(snapshot).getFileName()), source.readSnapshot(snapshot));
    }
    if (startOffset == expected.endOffset()) {
      staging.writeSegment(startOffset, new byte[0]);
    }
    for (long offset = startOffset; offset < expected.endOffset(); ) {
      offset = downloadSegment(staging, source, offset, expected.endOffset());
    }
    VerifiedLog copy =
        LogVerifier.verifyClosedLog(staging, new OffsetRange(startOffset, expected.endOffset()));
    if (copy.state().integrity() != Integrity.INTACT
        || LogState.compareProgress(copy.state(), expected) != 0) {
      throw new CorruptDataException("it sent " + copy.state() + " instead of " + expected);
    }
    return copy;
  }

  /** Returns the offset after the segment. */
  private static long downloadSegment(
      LogDirectory staging, LogSource source, long offset, long endOffset) throws IOException {
    byte[] batches = source.readBatches(offset, endOffset);
    long nextOffset = offset;
    if (batches.length >= Long.BYTES) {
      try (BatchReader reader =
          new BatchReader(staging.writeSegment(ByteBuffer.wrap(batches).getLong(), batches))) {
        for (var batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
          nextOffset = batch.nextOffset();
        }
      }
    }
    if (nextOffset <= offset) {
      throw new CorruptDataException("offset " + offset + " is unreadable");
    }
    return nextOffset;
  }

  /** Also syncs the segment, whose last batches may be only in the page cache after a crash. */
  private static void truncateTail(VerifiedLog log) throws IOException {
    List<Path> segments = log.directory().listSegments();
    if (!segments.isEmpty()) {
      try (FileChannel segment = FileChannel.open(segments.getLast(), StandardOpenOption.WRITE)) {
        segment.truncate(log.lastSegmentBytes()).force(true);
      }
    }
  }

  private static LogState describeRepairedLog(LogState state, String topicId, long endOffset) {
    return new LogState(
        Integrity.INTACT,
        topicId,
        state.startOffset(),
        endOffset,
        state.lastEpoch(),
        state.snapshot(),
        "");
  }
}
