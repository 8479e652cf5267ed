package dev.baton.replica.file;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * New data files that are written but not durable, so that another thread can wait for the disk.
 * Its owner must call {@link ShardWriter#appendFiles} or {@link #finishFiles}. Not thread-safe.
 */
public final class UnsyncedFiles {
  private final ShardFiles shard;
  private final List<LogBlock> blocks;
  private final List<PendingFile> files = new ArrayList<>();
  private final List<FileInfo.Content> contents = new ArrayList<>();

  private UnsyncedFiles(ShardFiles shard, List<LogBlock> blocks) {
    this.shard = shard;
    this.blocks = blocks;
  }

  /**
   * Writes one file for each run of consecutive {@code blocks}. With a {@code merger} they become
   * row groups at once. It takes no lock of {@code shard} unless it fails.
   */
  public static UnsyncedFiles writeBlocks(
      ShardFiles shard, List<LogBlock> blocks, @Nullable FileMerger merger, long wallClockMs)
      throws IOException {
    UnsyncedFiles written = new UnsyncedFiles(shard, blocks);
    try {
      int start = 0;
      for (int end = 1; end <= blocks.size(); end++) {
        if (end == blocks.size()
            || blocks.get(end).firstSequence() > blocks.get(end - 1).endSequence()) {
          List<LogBlock> run = blocks.subList(start, end);
          List<LogBlock> kept =
              run.stream()
                  .filter(block -> shard.getFilter(block.environmentId()).mayKeepRows(block))
                  .toList();
          PendingFile file = shard.createFile(kept.stream().mapToLong(LogBlock::heapBytes).sum());
          written.files.add(file);
          written.contents.add(DataFileWriter.writeLogBlocks(file, run, kept, merger, wallClockMs));
          start = end;
        }
      }
    } catch (IOException | RuntimeException e) {
      written.closeRemaining(e);
      throw e;
    }
    return written;
  }

  List<LogBlock> blocks() {
    return blocks;
  }

  /** Makes the files durable, so that a manifest may list them. */
  List<FileInfo> finishFiles() throws IOException {
    List<FileInfo> finished = new ArrayList<>();
    try {
      for (FileInfo.Content content : contents) {
        try (PendingFile file = files.removeFirst()) {
          finished.add(file.finishFile(content));
        }
      }
    } catch (IOException | RuntimeException e) {
      finished.forEach(shard.unlistedFiles::addFile);
      closeRemaining(e);
      throw e;
    }
    return finished;
  }

  private void closeRemaining(Exception cause) {
    for (PendingFile file : files) {
      try {
        file.close();
      } catch (IOException e) {
        cause.addSuppressed(e);
      }
    }
  }
}
