package dev.baton.controller.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import jdk.jfr.consumer.RecordingStream;
import org.apache.zookeeper.server.DataTree;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableSnapshotLogTest {
  @Test
  void syncsSnapshotAndThenItsDirectoryEvenIfNotRequested(@TempDir Path directory)
      throws IOException {
    MemberDisk disk = new MemberDisk(directory, 0);
    MemberStateFile stateFile = disk.openStateFile(disk.verifyFiles());
    DurableSnapshotLog log = new DurableSnapshotLog(directory, stateFile);
    List<String> syncedPaths = new CopyOnWriteArrayList<>();

    try (RecordingStream recording = new RecordingStream()) {
      recording.enable("jdk.FileForce").withoutThreshold().with("throttle", "off");
      recording.onEvent("jdk.FileForce", fsync -> syncedPaths.add(fsync.getString("path")));
      recording.startAsync();
      log.save(new DataTree(), new ConcurrentHashMap<>(), false);
      recording.stop();
    }
    log.close();

    assertThat(syncedPaths)
        .containsSubsequence(
            directory + "/version-2/unfinished-snapshot", directory + "/version-2");
    assertThat(stateFile.getState().synced().snapshotZxid()).isZero();
  }
}
