package dev.baton.controller.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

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
