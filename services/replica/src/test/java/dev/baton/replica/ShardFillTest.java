package dev.baton.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.baton.common.ExpectedFailure;
import dev.baton.common.FeatureGate;
import dev.baton.common.UnavailableException;
import dev.baton.log.Checkpoint;
import dev.baton.log.EpochBoundary;
import dev.baton.log.LoggedBatch;
import dev.baton.log.Position;
import dev.baton.metadata.registry.PartitionProgress;
import dev.baton.replica.file.FileSet;
import dev.baton.replica.file.LocalDisk;
import dev.baton.replica.file.LogBlock;
import dev.baton.replica.file.Manifest;
import dev.baton.replica.file.SequenceSet;
import dev.baton.replica.file.ShardFiles;
import dev.baton.replica.file.ShardRepair;
import dev.baton.replica.file.ShardSource;
import dev.baton.replica.file.ShardStorage;
import dev.baton.replica.file.ShardWriter;
import dev.baton.replica.file.UnsyncedFiles;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Advances a shard that ends at sequence 10 of epoch 1 to another copy's manifest. */
class ShardFillTest {
  @TempDir Path directory;
  private ShardFiles shard;

  @BeforeEach
  void createShard() throws IOException {
    shard =
        new ShardFiles(
            new ShardStorage(new LocalDisk(directory), "test", FeatureGate.ALL_ENABLED), 0);
    shard.loadFiles();
    ReplicaBackup.fillShard(shard, createManifest(1, 10), List.of());
  }

  @AfterEach
  void closeShard() {
    shard.closeFiles();
  }

  @Test
  void refusesACopyThatEndedTheEpochEarlier() throws IOException {
    Manifest diverged = createManifest(2, 20, new EpochBoundary(1, 9, 0));
    assertThatThrownBy(() -> ReplicaBackup.fillShard(shard, diverged, List.of()))
        .hasMessageContaining("different log");

    ReplicaBackup.fillShard(shard, createManifest(2, 20, new EpochBoundary(1, 10, 0)), List.of());
    assertThat(shard.getManifest().checkpoint().sequence()).isEqualTo(20);
  }

  @Test
  void acceptsNoGapThatAFailedSourceMightFill() {
    ShardSource failing =
        (ShardSource)
            Proxy.newProxyInstance(
                ShardSource.class.getClassLoader(),
                new Class<?>[] {ShardSource.class},
                (_, _, _) -> {
                  throw new UnavailableException("the peer stopped");
                });

    assertThatThrownBy(
            () -> ReplicaBackup.fillShard(shard, createManifest(1, 20), List.of(failing)))
        .hasMessageContaining("the peer stopped");
    assertThat(shard.getManifest().isComplete()).isFalse();
  }

  @Test
  void fillsAnEarlierGapAlthoughTheSourceHasALaterOne() throws IOException {
    ShardFiles source =
        new ShardFiles(
            new ShardStorage(
                new LocalDisk(directory.resolve("source")), "test", FeatureGate.ALL_ENABLED),
            0);
    source.loadFiles();
    new ShardRepair(source).skipTo(Checkpoint.START);
    LogBlock block =
        new LogBlock(new LoggedBatch(new Position(1, 0), 0, 0, TestEvents.createBatch(7, 0, 10)));
    new ShardWriter(source)
        .appendFiles(
            UnsyncedFiles.writeBlocks(source, List.of(block), null, 0),
            createManifest(1, 20).checkpoint(),
            List.of());

    try (FileSet files = source.acquireFiles()) {
      ReplicaBackup.fillShard(
          shard, files.manifest(), List.of(new ReplicaBackup.BackupSource(directory, files)));
    } finally {
      source.closeFiles();
    }

    assertThat(shard.getGaps()).isEqualTo(SequenceSet.of(10, 20));
  }

  /** A restore with {@code --lost} has used the same epoch and sequences for other batches. */
  @Test
  @ExpectedFailure(bug = "K10", message = "the refusal of a diverged copy")
  void refusesACopyWithOtherEventsInTheSameOpenEpoch() throws IOException {
    ShardFiles own = writeShard(7, 1);
    ShardFiles diverged = writeShard(8, 2);

    try (FileSet files = diverged.acquireFiles()) {
      List<ShardSource> sources = List.of(new ReplicaBackup.BackupSource(directory, files));
      assertThat(catchThrowable(() -> ReplicaBackup.fillShard(own, files.manifest(), sources)))
          .as("the refusal of a diverged copy")
          .isNotNull();
    } finally {
      own.closeFiles();
      diverged.closeFiles();
    }
  }

  /** Returns a shard with one flush for each batch, from the start of epoch 1. */
  private ShardFiles writeShard(int environmentId, int batchCount) throws IOException {
    ShardFiles written =
        new ShardFiles(
            new ShardStorage(
                new LocalDisk(directory.resolve("environment-" + environmentId)),
                "test",
                FeatureGate.ALL_ENABLED),
            0);
    written.loadFiles();
    new ShardRepair(written).skipTo(Checkpoint.START);
    for (int index = 0; index < batchCount; index++) {
      LogBlock block =
          new LogBlock(
              new LoggedBatch(
                  new Position(1, index),
                  10L * index,
                  0,
                  TestEvents.createBatch(environmentId, 10L * index, 10)));
      Checkpoint end =
          new Checkpoint(
              new Position(1, index + 1), block.endSequence(), 100L * environmentId + index);
      new ShardWriter(written)
          .appendFiles(UnsyncedFiles.writeBlocks(written, List.of(block), null, 0), end, List.of());
    }
    return written;
  }

  /** Returns a manifest whose events are all in a gap. */
  private static Manifest createManifest(int epoch, long sequence, EpochBoundary... boundaries) {
    Checkpoint end = new Checkpoint(new Position(epoch, sequence), sequence, 0);
    PartitionProgress progress = new PartitionProgress(end, List.of(boundaries));
    return new Manifest(
        "test", 0, progress, 0, List.of(), 0, Map.of(), List.of(), List.of(), Map.of());
  }
}
