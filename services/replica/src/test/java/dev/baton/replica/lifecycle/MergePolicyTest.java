package dev.baton.replica.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.replica.ReplicaSettings;
import dev.baton.replica.file.FileInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MergePolicyTest {
  private static final long MIB = 1 << 20;

  private final MergePolicy policy = MergePolicy.forSettings(new ReplicaSettings(0, 0), 170);
  private final List<FileInfo> files = new ArrayList<>();
  private long lastId;
  private long flushedBytes;
  private long mergedBytes;

  @Test
  void rewritesTheEventsOfABusyShardOnce() {
    for (int flush = 0; flush < 700; flush++) {
      flushFile(4 * MIB);
    }
    assertThat((double) mergedBytes / flushedBytes).isBetween(0.9, 1.0);
  }

  @Test
  void rewritesLargeFlushesOnceInTheLongRun() {
    for (int flush = 0; flush < 5000; flush++) {
      flushFile(14 * MIB);
    }

    assertThat((double) mergedBytes / flushedBytes).isBetween(0.9, 1.0);
  }

  @Test
  void mergesAFileOfSmallBlocksBetweenLargeFiles() {
    List<FileInfo> shard =
        List.of(createFile(14 * MIB, 1), createFile(14 * MIB, 0), createFile(14 * MIB, 1));

    assertThat(policy.selectInputs(shard)).containsExactly(shard.get(1));
  }

  @Test
  void boundsFileCountAndRewritesUnderUnevenTraffic() {
    SplittableRandom random = new SplittableRandom(1);
    for (int period = 0; period < 1_000; period++) {
      long sizeBytes = 1L << random.nextInt(10, 24);
      for (int flush = random.nextInt(60); flush > 0; flush--) {
        flushFile(sizeBytes);
      }
      assertThat((long) files.size()).isLessThan(80 + flushedBytes / (512 * MIB));
    }
    assertThat((double) mergedBytes / flushedBytes).isLessThan(3);
  }

  private void flushFile(long sizeBytes) {
    flushedBytes += sizeBytes;
    files.add(createFile(sizeBytes, sizeBytes >= FileInfo.LARGE_FILE_BYTES ? 1 : 0));
    for (var inputs = policy.selectInputs(files);
        !inputs.isEmpty();
        inputs = policy.selectInputs(files)) {
      FileInfo merged =
          createFile(
              inputs.stream().mapToLong(FileInfo::sizeBytes).sum(),
              inputs.getFirst().content().level() + 1);
      mergedBytes += merged.sizeBytes();
      inputs.clear();
      inputs.add(merged);
    }
  }

  private FileInfo createFile(long sizeBytes, int level) {
    return new FileInfo(++lastId, sizeBytes, 0, new FileInfo.Content(0, 0, level, 0));
  }
}
