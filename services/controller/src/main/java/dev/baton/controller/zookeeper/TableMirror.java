package dev.baton.controller.zookeeper;

import dev.baton.metadata.protocol.StoredPage;
import dev.baton.metadata.protocol.TableChanges;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;

/**
 * A controller's copy of one table's pages, from which it answers every client's polls. It reads a
 * changed page once, when a client next asks. It relies on ZooKeeper's order: events arrive by
 * transaction ID, and before any reply that shows their effect. Owned by the loop.
 */
final class TableMirror {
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
    return lastRead.thenApply(_ ->
        TableChanges.collectChanges(pages, zxid, deletionZxid, completeZxid).truncateToReplySize());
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
}
