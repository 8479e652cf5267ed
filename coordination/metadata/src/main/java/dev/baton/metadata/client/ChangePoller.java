package dev.baton.metadata.client;

import static java.util.Objects.requireNonNull;

import dev.baton.common.EventLoop;
import dev.baton.metadata.Table;
import dev.baton.metadata.TableCache;
import dev.baton.metadata.protocol.MetadataRequest;
import dev.baton.metadata.protocol.TableChanges;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps all watched tables current with one long poll, whose replies also show that the controller
 * lives. Owned by the loop.
 */
final class ChangePoller {
  /** Bounds the replies that a burst of changes costs the controllers. */
  private static final long POLL_DELAY_MS = 40;

  private final EventLoop loop;
  private final Map<String, TableFollower<?>> followers = new ConcurrentHashMap<>();
  private @Nullable ControllerChannel channel;
  private long pollCount;

  ChangePoller(EventLoop loop) {
    this.loop = loop;
  }

  /** Any thread may call. */
  <T> CompletableFuture<TableCache<T>> watchTable(Table<T> table) {
    @SuppressWarnings("unchecked") // A table name has one value type.
    TableFollower<T> follower =
        (TableFollower<T>) followers.computeIfAbsent(table.name(), _ -> new TableFollower<>(table));
    CompletableFuture<TableCache<T>> loaded = follower.whenLoaded();
    if (!loaded.isDone()) {
      loop.execute(this::sendPoll);
    }
    return loaded;
  }

  /** Continues on {@code next}, once its controller has all that the previous one had. */
  void followChannel(ControllerChannel next) {
    loop.onCompletion(
        next.sendRequest(new MetadataRequest.Read(List.of(), true)),
        _ -> {
          channel = next;
          sendPoll();
        },
        _ -> {});
  }

  /** Supersedes the outstanding poll. After a failure, the next channel resumes the polls. */
  private void sendPoll() {
    if (channel == null || !channel.isOpen()) {
      return;
    }
    long pollNumber = ++pollCount;
    Map<String, Long> zxids = new HashMap<>();
    followers.forEach((table, follower) -> zxids.put(table, follower.zxid()));
    loop.onCompletion(
        channel.sendRequest(new MetadataRequest.Poll(zxids)),
        reply -> {
          if (pollNumber == pollCount) {
            applyReply(reply.changesByTable());
          }
        },
        _ -> {});
  }

  private void applyReply(Map<String, TableChanges> changesByTable) {
    changesByTable.forEach(
        (table, changes) -> requireNonNull(followers.get(table)).applyChanges(changes));
    if (changesByTable.isEmpty()
        || changesByTable.values().stream().anyMatch(TableChanges::truncated)) {
      sendPoll();
    } else {
      loop.schedule(POLL_DELAY_MS, this::sendPoll);
    }
  }
}
