package dev.baton.controller.zookeeper;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.Adler32;
import org.apache.zookeeper.server.persistence.FileTxnLog;

/**
 * The valid prefix of one of ZooKeeper's transaction logs. After a header, each record is:
 *
 * <pre>int64 Adler-32 of the body | int32 length | body | 'B'</pre>
 *
 * @param zxids of the valid records
 * @param validBytes 0 if the header is invalid
 */
record LogScan(Path file, List<Long> zxids, int validBytes, Tail tail) {
  private static final int FILE_HEADER_BYTES = 16;
  private static final int RECORD_HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final int ZXID_OFFSET_IN_BODY = 12;
  private static final byte END_MARKER = 'B';

  /** What follows the valid records. */
  enum Tail {
    /** Nothing, or preallocated zeros. */
    EMPTY,
    /** The beginning of one record, as after an interrupted write. */
    PARTIAL_RECORD,
    INVALID
  }

  static LogScan scanFile(Path file) throws IOException {
    List<Long> zxids = new ArrayList<>();
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      ByteBuffer fileHeader = ByteBuffer.wrap(input.readNBytes(FILE_HEADER_BYTES));
      if (fileHeader.limit() < FILE_HEADER_BYTES
          || fileHeader.getInt() != FileTxnLog.TXNLOG_MAGIC) {
        return new LogScan(
            file, zxids, 0, hasOnlyZeros(input) ? Tail.PARTIAL_RECORD : Tail.INVALID);
      }
      int validBytes = FILE_HEADER_BYTES;
      while (true) {
        ByteBuffer header =
            ByteBuffer.wrap(
                Arrays.copyOf(input.readNBytes(RECORD_HEADER_BYTES), RECORD_HEADER_BYTES));
        long expectedChecksum = header.getLong();
        int length = header.getInt();
        byte[] body = input.readNBytes(Math.max(length, 0));
        int marker = input.read();
        Adler32 checksum = new Adler32();
        checksum.update(body);
        if (length <= 0 || marker != END_MARKER || checksum.getValue() != expectedChecksum) {
          Tail interrupted =
              expectedChecksum == 0 && length == 0 ? Tail.EMPTY : Tail.PARTIAL_RECORD;
          return new LogScan(
              file,
              zxids,
              validBytes,
              marker <= 0 && hasOnlyZeros(input) ? interrupted : Tail.INVALID);
        }
        zxids.add(ByteBuffer.wrap(body).getLong(ZXID_OFFSET_IN_BODY));
        validBytes += RECORD_HEADER_BYTES + length + 1;
      }
    }
  }

  /** Removes a torn tail, on which ZooKeeper may fail, and syncs the rest. */
  void truncateAndSync() throws IOException {
    if (zxids.isEmpty()) {
      Files.delete(file);
      return;
    }
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      if (tail != Tail.EMPTY) {
        channel.truncate(validBytes);
      }
      channel.force(true);
    }
  }

  private static boolean hasOnlyZeros(InputStream input) throws IOException {
    byte[] zeros = new byte[64 << 10];
    byte[] buffer = new byte[zeros.length];
    for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
      if (!Arrays.equals(buffer, 0, count, zeros, 0, count)) {
        return false;
      }
    }
    return true;
  }
}
