package dev.baton.controller.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableSnapshotLogTest {
  /**
   * An fsync is invisible here, but only ZooKeeper's synced path writes a new file and renames it.
   */
  @Test
  void snapshotTakesTheSyncedPathEvenIfNotRequested(@TempDir Path directory) throws IOException {
    DurableSnapshotLog log = new DurableSnapshotLog(directory);
    Object firstFileKey = saveSnapshot(log);
    assertThat(saveSnapshot(log)).isNotEqualTo(firstFileKey);
    log.close();
  }

  private static Object saveSnapshot(DurableSnapshotLog log) throws IOException {
    Path snapshot = log.save(new DataTree(), new ConcurrentHashMap<>(), false).toPath();
    return Files.readAttributes(snapshot, BasicFileAttributes.class).fileKey();
  }
}
