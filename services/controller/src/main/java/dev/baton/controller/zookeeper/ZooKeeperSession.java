package dev.baton.controller.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.common.Endpoint;
import dev.baton.common.EventLoop;
import dev.baton.common.UnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;

/**
 * A controller's session with its own ZooKeeper server. It ends with its first error, because the
 * stock client reconnects only after seconds. Futures complete, and watchers run, on the loop in
 * the order of the server's messages.
 */
final class ZooKeeperSession {
  private static final int SESSION_TIMEOUT_MS = 30_000;

  /** The paths under a node, and the last transaction that created or deleted one. */
  record Children(List<String> paths, long zxid) {}

  private final EventLoop loop;
  private final ZooKeeper client;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final Queue<CompletableFuture<?>> unansweredCalls = new ArrayDeque<>();

  ZooKeeperSession(Endpoint server, String secret, EventLoop loop) {
    this.loop = loop;
    ZKClientConfig configuration = new ZKClientConfig();
    configuration.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
    // The client disconnects on a longer reply, and the server does not limit a multi-read's.
    configuration.setProperty(ZKClientConfig.JUTE_MAXBUFFER, Integer.toString(Integer.MAX_VALUE));
    Watcher stateWatcher =
        event -> {
          if (event.getState() != Watcher.Event.KeeperState.SyncConnected) {
            loop.execute(this::close);
          }
        };
    try {
      client = new ZooKeeper(server.toString(), SESSION_TIMEOUT_MS, stateWatcher, configuration);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    client.addAuthInfo(SecretAuthenticationProvider.SCHEME, secret.getBytes(UTF_8));
  }

  CompletableFuture<Void> whenEnded() {
    return ended;
  }

  /**
   * Completes with false if a node's version or existence differs from what an operation expects.
   */
  CompletableFuture<Boolean> writeTransaction(List<Op> operations) {
    CompletableFuture<Boolean> result = trackCall();
    client.multi(
        operations,
        (code, _, _, _) ->
            completeCall(
                result,
                code,
                Set.of(Code.BADVERSION, Code.NODEEXISTS, Code.NONODE),
                () -> Code.get(code) == Code.OK),
        null);
    return result;
  }

  /** Reads {@code paths} in order. An absent node gives an {@link OpResult.ErrorResult}. */
  CompletableFuture<List<OpResult>> readNodes(List<String> paths) {
    if (paths.isEmpty()) { // The client cannot send an empty request.
      return CompletableFuture.completedFuture(List.of());
    }
    CompletableFuture<List<OpResult>> result = trackCall();
    client.multi(
        paths.stream().map(Op::getData).toList(),
        (code, _, _, replies) -> completeCall(result, code, Set.of(Code.NONODE), () -> replies),
        null);
    return result;
  }

  CompletableFuture<Children> listChildren(String parent) {
    CompletableFuture<Children> result = trackCall();
    client.getChildren(
        parent,
        false,
        (code, _, _, names, stat) ->
            completeCall(
                result,
                code,
                Set.of(Code.NONODE),
                () ->
                    names == null
                        ? new Children(List.of(), 0)
                        : new Children(
                            names.stream().map(name -> parent + "/" + name).toList(),
                            stat.getPzxid())),
        null);
    return result;
  }

  /**
   * Calls {@code onChange} whenever a child of {@code parent}, which need not exist yet, is
   * created, changed or deleted.
   */
  CompletableFuture<Code> watchChildren(String parent, Consumer<WatchedEvent> onChange) {
    Watcher watcher =
        event -> {
          if (event.getPath() != null && !event.getPath().equals(parent)) {
            loop.execute(() -> onChange.accept(event));
          }
        };
    CompletableFuture<Code> result = trackCall();
    client.addWatch(
        parent,
        watcher,
        AddWatchMode.PERSISTENT_RECURSIVE,
        (code, _, _) -> completeCall(result, code, Set.of(), () -> Code.get(code)),
        null);
    return result;
  }

  /** Drops the socket in the background, and leaves the session to expire. */
  void close() {
    if (!ended.complete(null)) {
      return;
    }
    // The client would fail its queued calls only after sleeping for up to 2 s.
    while (!unansweredCalls.isEmpty()) {
      failCall(unansweredCalls.remove());
    }
    Thread.startVirtualThread(() -> {
      try {
        // Unless interrupted, the client connects again only to end its session.
        Thread.currentThread().interrupt();
        client.close();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    });
  }

  private <T> CompletableFuture<T> trackCall() {
    CompletableFuture<T> result = new CompletableFuture<>();
    if (ended.isDone()) {
      failCall(result);
    } else {
      unansweredCalls.add(result);
    }
    return result;
  }

  private static void failCall(CompletableFuture<?> result) {
    result.completeExceptionally(
        new UnavailableException("the controller's ZooKeeper session has ended"));
  }

  private <T> void completeCall(
      CompletableFuture<T> result, int codeValue, Set<Code> expectedErrors, Supplier<T> value) {
    Code code = Code.get(codeValue);
    loop.execute(() -> {
      if (code == Code.OK || expectedErrors.contains(code)) {
        result.complete(value.get());
      } else {
        close();
      }
      while (!unansweredCalls.isEmpty() && unansweredCalls.element().isDone()) {
        unansweredCalls.remove();
      }
    });
  }
}
