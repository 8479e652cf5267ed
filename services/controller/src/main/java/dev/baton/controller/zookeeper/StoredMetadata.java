package dev.baton.controller.zookeeper;

import dev.baton.common.CorruptDataException;
import dev.baton.metadata.client.MetadataImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/** Reads the metadata of a stopped controller. */
public final class StoredMetadata {
  /** The directory of ZooKeeper's files in a controller's data directory. */
  public static final String DIRECTORY_NAME = "metadata";

  private StoredMetadata() {}

  /**
   * Returns every transaction that the controller has logged, or an empty image if it has none.
   *
   * @throws CorruptDataException if its files are damaged
   */
  public static MetadataImage readImage(Path directory) {
    try {
      return loadImage(directory);
    } catch (IOException | RuntimeException e) {
      // ZooKeeper reports damage with either kind.
      throw new CorruptDataException("cannot read " + directory + ": " + e, e);
    }
  }

  private static MetadataImage loadImage(Path directory) throws IOException {
    Path files = directory.resolve(FileTxnSnapLog.version + FileTxnSnapLog.VERSION);
    ZooKeeperConfiguration.configurePacketLimit();
    if (!Files.exists(files)
        || VerifiedFiles.verifyDirectory(files, SyncRecord.EMPTY).snapshotZxid()
            == SyncRecord.NO_SNAPSHOT) {
      return MetadataImage.EMPTY;
    }

    GuardedTree tree = new GuardedTree();
    FileTxnSnapLog storage = new FileTxnSnapLog(directory.toFile(), directory.toFile());
    try {
      storage.restore(tree, new HashMap<>(), (_, _, _) -> {});
    } finally {
      storage.close();
    }
    try (LocalTree pages = new LocalTree(new TreeReader(tree))) {
      return MetadataImage.EMPTY.fetchChanges(
          request -> CompletableFuture.completedFuture(pages.answerRequest(request)));
    }
  }
}
