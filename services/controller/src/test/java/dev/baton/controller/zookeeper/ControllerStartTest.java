package dev.baton.controller.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.baton.common.Conditions;
import dev.baton.common.ExpectedFailure;
import dev.baton.common.Polling;
import dev.baton.metadata.protocol.MetadataRequest;
import dev.baton.metadata.protocol.PageVersion;
import dev.baton.metadata.protocol.PageWrite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ControllerStartTest {
  @TempDir Path directory;

  @Test
  void twoControllersRegainTheQuorumOnceTheirFilesAreReadable() throws IOException {
    try (TestEnsemble ensemble = new TestEnsemble(directory)) {
      for (int index : List.of(1, 2)) {
        ensemble.stopServer(index);
      }
      for (int index : List.of(1, 2)) {
        // Reading a directory fails with an I/O error.
        Path file = ensemble.getDisk(index).resolve("version-2/currentEpoch");
        Files.move(file, directory.resolve("epoch" + index));
        Files.createDirectory(file);
        ensemble.startServer(index, "disk");
        assertThat(ensemble.waitForVotingRefusal(index)).contains("cannot read or sync");
      }

      for (int index : List.of(1, 2)) {
        Path files = ensemble.getDisk(index).resolve("version-2");
        Files.move(
            directory.resolve("epoch" + index),
            files.resolve("currentEpoch"),
            StandardCopyOption.REPLACE_EXISTING);
      }

      ensemble.waitUntilServing();
    }
  }

  @Test
  @ExpectedFailure(bug = "K33", message = "a quorum without the committed write")
  void volumeSnapshotFormsNoQuorumWithALaggingController() throws IOException {
    try (TestEnsemble ensemble = new TestEnsemble(directory)) {
      ensemble.stopServer(1);
      ensemble.stopServer(0);
      ensemble.copyDisk(0, "snapshot");
      // A volume snapshot keeps the inode and the change time, so it looks like the original.
      Path snapshot = directory.resolve("snapshot0");
      new MemberStateFile(snapshot, MemberStateFile.loadState(snapshot).orElseThrow().state())
          .close();
      ensemble.startServer(0, "disk");
      ensemble.waitUntilServing();
      PageWrite write =
          new PageWrite("/values/key-a", new PageVersion(PageVersion.ABSENT, 0), new byte[1]);
      Conditions.waitUntil(
          "the write is committed",
          TestEnsemble.TIMEOUT,
          () ->
              ensemble
                  .getServer(0)
                  .handleRequest(new MetadataRequest.Write(List.of(write)))
                  .handle((_, failure) -> failure == null)
                  .join());
      ensemble.stopServer(0);
      ensemble.stopServer(2);

      ensemble.startServer(0, "snapshot");
      ensemble.startServer(1, "disk");

      assertThat(Polling.waitUntil(TestEnsemble.TIMEOUT.toMillis(), ensemble::isAnyServing))
          .as("a quorum without the committed write")
          .isFalse();
    }
  }

  @Test
  void serverClosesBeforeZooKeeperHasLoaded() throws IOException {
    try (TestEnsemble ensemble = new TestEnsemble(directory)) {
      Path unused = Files.createDirectory(directory.resolve("unused"));
      MemberDisk disk = new MemberDisk(unused, 0);
      EmbeddedZooKeeper server =
          new EmbeddedZooKeeper(
              new MetadataServer.Settings(
                  List.of(), 0, "127.0.0.1", unused, TestEnsemble.CREDENTIALS),
              disk.openStateFile(disk.verifyFiles()),
              new MemberClient(3, 0, ensemble));

      assertThatCode(server::close).doesNotThrowAnyException();
    }
  }
}
