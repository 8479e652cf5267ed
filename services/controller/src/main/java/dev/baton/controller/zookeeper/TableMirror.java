package dev.baton.controller.zookeeper;

import static java.util.Objects.requireNonNull;

import dev.baton.metadata.protocol.StoredPage;
import dev.baton.metadata.protocol.TableChanges;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;

/**
 * A controller's copy of one table's pages, from which it answers every client's polls. It reads a
 * changed page once, when a client next asks. It relies on ZooKeeper's order: events arrive by
 * transaction ID, and before any reply that shows their effect. Owned by the loop.
 */
final class TableMirror {
  /** A reply exceeds this only to include the rest of a transaction. */
  private static final int TARGET_REPLY_BYTES = 1 << 20;

  private final PageStore store;
  private final Map<String, StoredPage> pages = new HashMap<>();

  /** The pages to read again, each with its first unread change, oldest first. */
  private final LinkedHashMap<String, Long> unreadZxids = new LinkedHashMap<>();

  private CompletableFuture<Void> lastRead;
  private boolean isReadQueued;
  private long latestZxid;

  /** No page was deleted after this transaction. */
  private long deletionZxid;

  /** {@link #pages} has every change up to this transaction, and perhaps some later ones. */
  private long completeZxid;

  TableMirror(String table, ZooKeeperSession session, PageStore store, Runnable onChange) {
    this.store = store;
    String tablePath = PageStore.getTablePath(table);
    lastRead =
        session
            .watchChildren(
                tablePath,
                event -> {
                  recordEvent(event);
                  onChange.run();
                })
            .thenCombine(session.listChildren(tablePath), (_, children) -> children)
            .thenCompose(children -> {
              deletionZxid = Math.max(deletionZxid, children.zxid());
              latestZxid = Math.max(latestZxid, children.zxid());
              return readPages(children.paths());
            });
  }

  boolean mayHaveChangesAfter(long zxid) {
    return latestZxid > zxid || !lastRead.isDone();
  }

  /**
   * Completes with at least those changes after {@code zxid} that the session has reported so far.
   */
  CompletableFuture<TableChanges> readChangesAfter(long zxid) {
    if (!unreadZxids.isEmpty() && !isReadQueued) {
      isReadQueued = true;
      lastRead =
          lastRead.thenCompose(_ -> {
            List<String> paths = List.copyOf(unreadZxids.keySet());
            unreadZxids.clear();
            isReadQueued = false;
            return readPages(paths);
          });
    }
    return lastRead.thenApply(_ -> collectChangesAfter(zxid));
  }

  private void recordEvent(WatchedEvent event) {
    unreadZxids.putIfAbsent(event.getPath(), event.getZxid());
    latestZxid = event.getZxid();
    if (event.getType() == Watcher.Event.EventType.NodeDeleted) {
      deletionZxid = event.getZxid();
    }
  }

  private CompletableFuture<Void> readPages(List<String> paths) {
    return store
        .readPages(paths, false)
        .thenAccept(replies -> {
          for (StoredPage page : replies) {
            pages.compute(page.path(), (_, _) -> page.data() == null ? null : page);
            latestZxid = Math.max(latestZxid, page.zxid());
          }
          completeZxid =
              unreadZxids.isEmpty() ? latestZxid : unreadZxids.firstEntry().getValue() - 1;
        });
  }

  private TableChanges collectChangesAfter(long zxid) {
    Set<String> presentPaths = deletionZxid > zxid ? new HashSet<>(pages.keySet()) : null;
    List<StoredPage> changed =
        pages.values().stream()
            .filter(page -> page.zxid() > zxid)
            .sorted(Comparator.comparingLong(StoredPage::zxid))
            .toList();
    long byteCount = 0;
    for (int count = 1; count < changed.size(); count++) {
      StoredPage last = changed.get(count - 1);
      byteCount += requireNonNull(last.data()).length;
      if (byteCount >= TARGET_REPLY_BYTES
          && last.zxid() < Math.min(changed.get(count).zxid(), completeZxid)) {
        return new TableChanges(last.zxid(), changed.subList(0, count), presentPaths, true);
      }
    }
    return new TableChanges(Math.max(zxid, completeZxid), changed, presentPaths, false);
  }
}
