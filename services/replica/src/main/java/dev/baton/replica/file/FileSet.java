package dev.baton.replica.file;

import dev.baton.common.ConflictException;
import dev.baton.common.CorruptDataException;
import dev.baton.replica.StoredBlock;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One manifest with its files open. Reference-counted: each holder closes it once. Thread-safe. */
public final class FileSet implements AutoCloseable {
  private final Manifest manifest;
  private final Map<FileInfo, DataFile> files = new HashMap<>();
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** Opens the files of {@code manifest}, and shares those that {@code previous} has open. */
  FileSet(ShardDirectory directory, Manifest manifest, @Nullable FileSet previous)
      throws IOException {
    this.manifest = manifest;
    try {
      for (FileInfo info : manifest.files()) {
        DataFile shared = previous == null ? null : previous.files.get(info);
        files.put(info, shared == null ? new DataFile(directory, info) : shared.addReference());
      }
    } catch (IOException | CorruptDataException e) {
      close();
      throw e;
    }
  }

  public Manifest manifest() {
    return manifest;
  }

  /** Returns the matching blocks of a file in sequence order, for which it may read an index. */
  public List<? extends StoredBlock> listBlocks(FileInfo info, BlockFilter filter) {
    return getFile(info).listBlocks(filter);
  }

  /** Returns bytes of a file, or throws {@link ConflictException} if it is not in this set. */
  public byte[] readRange(FileInfo info, long offset, int length) {
    return getFile(info).readRange(offset, length);
  }

  DataFile getFile(FileInfo info) {
    DataFile file = files.get(info);
    if (file == null) {
      throw new ConflictException(
          "partition " + manifest.partition() + " no longer has file " + info.name());
    }
    return file;
  }

  /** Adds a reference, unless the last one has been released. */
  boolean tryAddReference() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  @Override
  public void close() {
    if (referenceCount.decrementAndGet() == 0) {
      files.values().forEach(DataFile::close);
    }
  }
}
