package dev.baton.replica.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.FeatureGate;
import dev.baton.common.UnavailableException;
import dev.baton.log.Checkpoint;
import dev.baton.log.LoggedBatch;
import dev.baton.log.Position;
import dev.baton.replica.TestEvents;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ShardWriterTest {
  @Test
  void rewriteThatOutlivesItsReplicaLeavesNoFile() throws IOException {
    SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
    ShardFiles shard = new ShardFiles(new ShardStorage(disk, "test", FeatureGate.ALL_ENABLED), 0);
    shard.loadFiles();
    new ShardRepair(shard).skipTo(Checkpoint.START);
    ShardWriter writer = new ShardWriter(shard);
    LogBlock block =
        new LogBlock(new LoggedBatch(new Position(1, 0), 0, 0, TestEvents.createBatch(7, 0, 5)));
    writer.appendFiles(
        UnsyncedFiles.writeBlocks(shard, List.of(block), null, 0),
        new Checkpoint(new Position(1, 1), 5, 0),
        List.of());
    EventFilter deleted = EventFilter.ALL.raiseStart(Long.MAX_VALUE);
    AtomicBoolean isErasedDuringRewrite = new AtomicBoolean(true);
    disk.setWriteHook(() -> {
      if (disk.listFiles(0).contains("2" + PendingFile.TEMPORARY_SUFFIX)) {
        disk.setWriteHook(() -> {});
        shard.deleteFiles();
        isErasedDuringRewrite.set(shard.isErased(7, deleted));
      }
    });

    assertThatThrownBy(() -> writer.mergeFiles(shard.getManifest().files(), new FileMerger()))
        .isInstanceOf(UnavailableException.class);

    assertThat(disk.listFiles(0)).isEmpty();
    assertThat(shard.isErased(7, deleted)).isTrue();
    assertThat(isErasedDuringRewrite).isFalse();
  }
}
