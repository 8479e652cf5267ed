package dev.baton.replica.file;

import dev.baton.common.Json;
import dev.baton.common.StoredFormat;
import dev.baton.log.Checkpoint;
import dev.baton.log.Position;
import dev.baton.metadata.registry.PartitionProgress;
import java.io.IOException;
import java.util.List;

/**
 * The durable state of a replica. Its files hold every retained event below the checkpoint.
 *
 * @param lastAppendTimeMs the writer's clock at the last stored batch
 * @param files in sequence order, without gaps
 */
public record Manifest(
    String clusterId,
    int partition,
    PartitionProgress progress,
    long lastAppendTimeMs,
    List<FileInfo> files) {
  static final String NAME = "manifest";

  private static final String TEMPORARY_NAME = "manifest.tmp";
  private static final StoredFormat FORMAT = new StoredFormat("BMAN", 1);
  private static final int MAX_BYTES = 64 << 20;

  public Manifest {
    long nextSequence = progress.checkpoint().sequence();
    for (FileInfo file : files.reversed()) {
      if (file.content().endSequence() != nextSequence) {
        throw new IllegalArgumentException(
            "%s of partition %d must end at sequence %d".formatted(file, partition, nextSequence));
      }
      nextSequence = file.content().firstSequence();
    }
  }

  public Checkpoint checkpoint() {
    return progress.checkpoint();
  }

  /** Returns whether the checkpoint is at or after {@code position}. */
  public boolean reachesPosition(Position position) {
    return checkpoint().position().compareTo(position) >= 0;
  }

  public long sizeBytes() {
    return files.stream().mapToLong(FileInfo::sizeBytes).sum();
  }

  Manifest withFiles(List<FileInfo> newFiles) {
    return new Manifest(clusterId, partition, progress, lastAppendTimeMs, List.copyOf(newFiles));
  }

  static Manifest readFrom(ShardDirectory directory) throws IOException {
    String source = directory + "/" + NAME;
    try (ShardDirectory.InputFile input = directory.openFile(NAME)) {
      byte[] stored = new byte[(int) Math.min(input.getSize(), MAX_BYTES)];
      DataFile.readFully(input, source, 0, stored, stored.length);
      return Json.parse(FORMAT.unwrapPayload(stored, source), Manifest.class);
    }
  }

  /** Replaces the stored manifest. After an exception, either version may survive a crash. */
  void writeTo(ShardDirectory directory) throws IOException {
    try (ShardDirectory.OutputFile output = directory.createFile(TEMPORARY_NAME)) {
      output.appendBytes(FORMAT.wrapPayload(Json.toBytes(this)));
      output.syncFile();
    }
    directory.renameFile(TEMPORARY_NAME, NAME);
    directory.syncDirectory();
  }
}
