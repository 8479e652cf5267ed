package dev.baton.consumer;

import dev.baton.common.ConflictException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;

/**
 * A locked file that only this stream may change. It appends, because a positioned write after
 * another program's truncation would restore the size with zeros. Not thread-safe.
 */
final class OutputFile extends OutputStream {
  private final Path path;
  private final FileChannel channel;
  private final Object fileKey;
  private long expectedSize;

  /** Below {@link #expectedSize} until the first write or sync after {@link #rewindTo}. */
  private long length;

  OutputFile(Path path) throws IOException {
    this.path = path;
    channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    if (!tryLock(channel)) {
      channel.close();
      throw new ConflictException("another consumer is writing to " + path);
    }
    fileKey = readFileKey(path);
    expectedSize = channel.size();
    length = expectedSize;
  }

  long readSize() throws IOException {
    return channel.size();
  }

  /** Makes the next write or sync discard all after {@code committedLength}. */
  void rewindTo(long committedLength) throws IOException {
    expectedSize = channel.size();
    length = committedLength;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int count) throws IOException {
    prepareAppend();
    for (ByteBuffer buffer = ByteBuffer.wrap(bytes, offset, count); buffer.hasRemaining(); ) {
      length += channel.write(buffer);
      expectedSize = length;
    }
  }

  /** Returns the length once that much is durable in the file that the path names. */
  long syncContent() throws IOException {
    prepareAppend();
    channel.force(false);
    if (Files.notExists(path) || !Objects.equals(readFileKey(path), fileKey)) {
      throw describeChange(path, "moved or deleted");
    }
    return length;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  static ConflictException describeChange(Path path, String change) {
    return new ConflictException(
        "%s was %s while the consumer was running; the log keeps the events after its last commit"
            .formatted(path, change));
  }

  private void prepareAppend() throws IOException {
    if (channel.size() != expectedSize) {
      throw describeChange(
          path, "changed from %d to %d bytes".formatted(expectedSize, channel.size()));
    }
    if (length < expectedSize) {
      channel.truncate(length);
      expectedSize = length;
    }
  }

  private static Object readFileKey(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }

  private static boolean tryLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }
}
