package dev.baton.controller.zookeeper;

import static java.util.Objects.requireNonNull;

import dev.baton.common.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * Syncs every snapshot. ZooKeeper syncs only those that it receives from a leader, although it
 * cannot start without one, and purging deletes the transactions before them.
 */
final class DurableSnapshotLog extends FileTxnSnapLog {
  DurableSnapshotLog(Path directory) throws IOException {
    super(directory.toFile(), directory.toFile());
  }

  @Override
  public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean syncSnap)
      throws IOException {
    File snapshot = super.save(tree, sessions, true);
    DurableFiles.syncPath(getSnapDir().toPath());
    return snapshot;
  }

  /** Moves all files aside in one step, and keeps them for inspection. */
  void quarantineFiles() {
    Path directory = getSnapDir().toPath();
    try {
      Files.move(directory, directory.resolveSibling("damaged-" + System.currentTimeMillis()));
      Files.createDirectory(directory);
      DurableFiles.syncPath(requireNonNull(directory.getParent()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
