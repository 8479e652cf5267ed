package dev.baton.kafka.repair;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.jspecify.annotations.Nullable;

/** Reads the record batches of one of Kafka's files in order, and verifies their checksums. */
final class BatchReader implements AutoCloseable {
  /** Above KRaft's limit of 8 MiB and the topic's. It bounds what a corrupt length allocates. */
  private static final int MAX_BATCH_BYTES = 16 << 20;

  private final long fileBytes;
  private final DataInputStream input;
  private ByteBuffer buffer = ByteBuffer.allocate(4096);
  private long validBytes;

  BatchReader(Path file) throws IOException {
    fileBytes = Files.size(file);
    input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file), 64 << 10));
  }

  /**
   * Returns null at the end of the file or at an invalid batch. The next call overwrites the batch.
   */
  @Nullable RecordBatch readBatch() throws IOException {
    if (fileBytes - validBytes < DefaultRecordBatch.RECORD_BATCH_OVERHEAD) {
      return null;
    }
    long baseOffset = input.readLong();
    int length = input.readInt();
    int size = Records.LOG_OVERHEAD + length;
    if (size < DefaultRecordBatch.RECORD_BATCH_OVERHEAD
        || size > Math.min(MAX_BATCH_BYTES, fileBytes - validBytes)) {
      return null;
    }
    byte[] bytes = buffer.capacity() < size ? new byte[size] : buffer.array();
    input.readFully(bytes, buffer.arrayOffset() + Records.LOG_OVERHEAD, length);
    buffer = ByteBuffer.wrap(bytes, 0, size).putLong(baseOffset).putInt(length).rewind();
    if (buffer.get(Records.MAGIC_OFFSET) != RecordBatch.MAGIC_VALUE_V2) {
      return null;
    }
    RecordBatch batch = MemoryRecords.readableRecords(buffer).firstBatch();
    if (!batch.isValid()) {
      return null;
    }
    validBytes += size;
    return batch;
  }

  /** Writes the batch that {@link #readBatch} last returned. */
  void copyBatch(ByteArrayOutputStream output) {
    output.write(buffer.array(), buffer.arrayOffset(), buffer.limit());
  }

  /** Returns whether the batches read so far make up the whole file. */
  boolean isAtEnd() {
    return validBytes == fileBytes;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
