package dev.baton.replica.file;

import dev.baton.block.Block;
import dev.baton.block.BlockHeader;
import dev.baton.common.CorruptDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An open, immutable, reference-counted data file. Any failed read is a {@link
 * CorruptDataException}. Thread-safe.
 */
final class DataFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DataFile.class);
  private static final int VERIFY_BUFFER_BYTES = 128 << 10;

  private final FileInfo info;
  private final String path;
  private final ShardDirectory.InputFile input;
  private final EnvironmentDirectory environments;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** Opens the file with one reference. */
  DataFile(ShardDirectory directory, FileInfo info) throws IOException {
    this.info = info;
    this.path = directory + "/" + info.name();
    try {
      this.input = directory.openFile(info.name());
    } catch (NoSuchFileException e) {
      throw new CorruptDataException(path + " is missing", e);
    }
    try {
      long trailerOffset = info.sizeBytes() - Integer.BYTES;
      int length = ByteBuffer.wrap(readRange(trailerOffset, Integer.BYTES)).getInt();
      this.environments = new EnvironmentDirectory(readRange(trailerOffset - length, length), path);
    } catch (CorruptDataException e) {
      input.close();
      throw e;
    }
  }

  FileInfo info() {
    return info;
  }

  IntStream listEnvironmentIds() {
    return environments.listEnvironmentIds();
  }

  List<EncodedBlock> listBlocks(BlockFilter filter) {
    EnvironmentDirectory.Entry entry = environments.findEntry(filter.environmentId());
    if (entry == null
        || info.content().endSequence() <= filter.fromSequence()
        || !filter.overlapsTimes(entry.minTimeNs(), entry.maxTimeNs())) {
      return List.of();
    }
    return IndexEntry.parseIndex(readRange(entry.indexOffset(), entry.indexLength()), path).stream()
        .<EncodedBlock>map(FileBlock::new)
        .filter(filter::isMatch)
        .toList();
  }

  /** Reads the whole file, and compares it with the checksum in the manifest. */
  void verifyChecksum() {
    CRC32C checksum = new CRC32C();
    byte[] buffer = new byte[(int) Math.min(VERIFY_BUFFER_BYTES, info.sizeBytes())];
    for (long offset = 0; offset < info.sizeBytes(); offset += buffer.length) {
      int length = (int) Math.min(buffer.length, info.sizeBytes() - offset);
      readFully(input, path, offset, buffer, length);
      checksum.update(buffer, 0, length);
    }
    if ((int) checksum.getValue() != info.checksum()) {
      throw new CorruptDataException(path + " fails its checksum");
    }
  }

  byte[] readRange(long offset, int length) {
    if (offset < 0 || length < 0 || offset + length > info.sizeBytes()) {
      throw new CorruptDataException(
          "%s has no %d bytes at offset %d".formatted(path, length, offset));
    }
    byte[] bytes = new byte[length];
    readFully(input, path, offset, bytes, length);
    return bytes;
  }

  static void readFully(
      ShardDirectory.InputFile input, String path, long offset, byte[] target, int length) {
    try {
      input.readBytes(offset, target, length);
    } catch (IOException e) {
      throw new CorruptDataException(path + " is unreadable: " + e, e);
    }
  }

  DataFile addReference() {
    referenceCount.incrementAndGet();
    return this;
  }

  /** Releases one reference. */
  @Override
  public void close() {
    if (referenceCount.decrementAndGet() == 0) {
      try {
        input.close();
      } catch (IOException e) {
        LOG.warn("Cannot close {}", path, e);
      }
    }
  }

  private final class FileBlock extends EncodedBlock {
    private final IndexEntry entry;

    FileBlock(IndexEntry entry) {
      this.entry = entry;
    }

    @Override
    public BlockHeader header() {
      return entry.header();
    }

    @Override
    public long endSequence() {
      return entry.endSequence();
    }

    @Override
    public Block openBlock() {
      return Block.open(
          (offset, target, length) ->
              readFully(input, path, entry.offset() + offset, target, length),
          entry.length());
    }

    @Override
    byte[] readEncoded() {
      return readRange(entry.offset(), entry.length());
    }

    @Override
    BatchAddresses readBatchAddresses() {
      return BatchAddresses.parse(
          readRange(entry.offset() + entry.length(), entry.addressLength()),
          header().rowCount(),
          path);
    }
  }
}
