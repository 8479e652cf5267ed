package dev.baton.controller.zookeeper;

import static java.util.Objects.requireNonNull;

import dev.baton.common.Polling;
import dev.baton.common.UnavailableException;
import dev.baton.metadata.client.MetadataImage;
import dev.baton.metadata.protocol.PageVersion;
import dev.baton.metadata.protocol.StoredPage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * Reads all pages from the memory of this controller's server, since no request to ZooKeeper gives
 * a consistent view of them. Thread-safe.
 */
record LocalTree(DataTree tree) {
  private static final Set<String> INTERNAL_PATHS =
      Set.of("/zookeeper", PageStore.GENERATIONS_PATH);
  private static final long IMAGE_TIMEOUT_MS = 2_000;

  /** Returns the epoch of the last transaction. */
  long getEpoch() {
    return ZxidUtils.getEpochFromZxid(tree.lastProcessedZxid);
  }

  long readLastChangeZxid() {
    return readPages().zxid();
  }

  /** Blocks until the pages were read without a change in between. */
  MetadataImage readImage() {
    AtomicReference<MetadataImage> image = new AtomicReference<>(MetadataImage.EMPTY);
    boolean isConsistent =
        Polling.waitUntil(
            IMAGE_TIMEOUT_MS,
            () -> {
              // ZooKeeper advances this only after all steps of a transaction.
              long completeZxid = tree.lastProcessedZxid;
              return image.updateAndGet(_ -> readPages()).zxid() <= completeZxid;
            });
    if (!isConsistent) {
      throw new UnavailableException(
          "the metadata kept changing for %d ms while it was copied".formatted(IMAGE_TIMEOUT_MS));
    }
    return requireNonNull(image.get());
  }

  /** The result's transaction ID is that of the newest change that was encountered. */
  private MetadataImage readPages() {
    Map<String, StoredPage> pages = new HashMap<>();
    long zxid = 0;
    long deletionZxid = 0;
    Stat stat = new Stat();
    for (String tablePath : listChildren("", stat)) {
      if (INTERNAL_PATHS.contains(tablePath)) {
        continue;
      }
      for (String path : listChildren(tablePath, stat)) {
        try {
          byte[] data = tree.getData(path, stat, null);
          pages.put(path, new StoredPage(path, new PageVersion(0, 0), stat.getMzxid(), data));
          zxid = Math.max(zxid, stat.getMzxid());
        } catch (KeeperException.NoNodeException _) {
          // The table's node shows this deletion.
        }
      }
      listChildren(tablePath, stat);
      deletionZxid = Math.max(deletionZxid, stat.getPzxid());
    }
    return new MetadataImage(Math.max(zxid, deletionZxid), deletionZxid, pages);
  }

  private List<String> listChildren(String parent, Stat stat) {
    try {
      return tree.getChildren(parent, stat, null).stream()
          .map(name -> parent + "/" + name)
          .toList();
    } catch (KeeperException.NoNodeException e) {
      throw new IllegalStateException("a table's node is never deleted", e);
    }
  }
}
