package dev.baton.replica.lifecycle;

import dev.baton.common.Cancellable;
import dev.baton.common.EventLoop;
import dev.baton.common.UnavailableException;
import dev.baton.log.Checkpoint;
import dev.baton.log.Position;
import dev.baton.replica.ShardSnapshot;
import dev.baton.replica.Shards;
import dev.baton.replica.file.Manifest;
import dev.baton.replica.file.ShardFiles;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of one shard replica, with one transition running at a time:
 *
 * <ul>
 *   <li>A placed replica recovers its files, then tails the log, and answers once it has caught up.
 *   <li>Corrupt files, or a log that does not continue them, end the tailing; recovery follows.
 *   <li>An unplaced replica only serves its files to peers, until they are redundant and deleted.
 * </ul>
 *
 * <p>Methods that change state are confined to the loop; the others may be called from any thread.
 */
final class Replica {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final long RETRY_DELAY_MS = 2_000;

  /**
   * A node that returns after its replicas were replaced usually gets them back, and reuses the
   * files.
   */
  static final long RETURN_TIMEOUT_MS = 300_000;

  private record Waiter(Position end, CompletableFuture<Void> reached) {}

  private final ReplicaContext context;
  private final EventLoop loop;
  private final ShardFiles files;
  private final ReplicaRecovery recovery;
  private final Set<Waiter> waiters = new LinkedHashSet<>();
  private volatile @Nullable LogTailer tailer;
  private volatile @Nullable String problem;
  private volatile boolean isPlaced;
  private boolean isInTransition;
  private boolean isDeleted;
  private long earliestDeletionMs;
  private long nextTransitionMs = Long.MIN_VALUE;

  Replica(ReplicaContext context, ShardFiles files) {
    this.context = context;
    this.loop = context.loop();
    this.files = files;
    this.earliestDeletionMs = loop.monotonicMs() + RETURN_TIMEOUT_MS;
    this.recovery = new ReplicaRecovery(context, files);
  }

  ShardFiles files() {
    return files;
  }

  boolean isPlaced() {
    return isPlaced;
  }

  boolean isServing() {
    return getTail().hasCaughtUp();
  }

  boolean isRecovering() {
    return isPlaced && !isServing();
  }

  boolean hasBacklog() {
    LogTailer active = tailer;
    return active != null && active.hasBacklog();
  }

  Checkpoint getAppliedCheckpoint() {
    return getTail().checkpoint();
  }

  long getStalenessMs() {
    return Math.max(0, loop.monotonicMs() - getTail().freshAsOfMs());
  }

  /** Returns the fault that keeps a placed replica from recovering or from flushing. */
  Optional<String> findProblem() {
    LogTailer active = tailer;
    return Optional.ofNullable(problem)
        .or(() -> Optional.ofNullable(active == null ? null : active.getFlushProblem()))
        .filter(_ -> isPlaced)
        .map(text -> "partition " + files.partition() + ": " + text);
  }

  ShardSnapshot acquireSnapshot() {
    UnflushedBatches tail = getTail();
    if (!tail.hasCaughtUp()) {
      throw new UnavailableException(
          findProblem()
              .orElse(
                  "the replica of partition "
                      + files.partition()
                      + (isPlaced ? " has not caught up" : " has moved")));
    }
    return new ReplicaSnapshot(tail, files, context.snapshots());
  }

  boolean hasReached(Position end) {
    UnflushedBatches tail = getTail();
    return tail.hasCaughtUp() && tail.checkpoint().position().compareTo(end) >= 0;
  }

  /** Completes {@code reached} as {@link Shards#awaitPosition} specifies. */
  void addWaiter(Position end, long timeoutMs, CompletableFuture<Void> reached) {
    Waiter waiter = new Waiter(end, reached);
    waiters.add(waiter);
    Cancellable timeout =
        loop.schedule(
            timeoutMs,
            () -> {
              waiters.remove(waiter);
              reached.completeExceptionally(
                  new UnavailableException(
                      "the replica of partition %d did not reach position %s within %d ms"
                          .formatted(files.partition(), end, timeoutMs)));
            });
    reached.thenRun(timeout::cancel);
    if (completeIfReached(waiter)) {
      waiters.remove(waiter);
    }
  }

  /** Takes the present placement, and starts whatever is due; called periodically. */
  void applyPlacement(boolean isPlaced) {
    this.isPlaced = isPlaced;
    advanceState();
  }

  private void advanceState() {
    LogTailer active = tailer;
    if (active != null) {
      if (isPlaced && files.findManifest().isPresent()) {
        active.startDueWork();
      } else {
        stopTailing();
      }
    } else if (!isInTransition && loop.monotonicMs() >= nextTransitionMs) {
      if (isPlaced) {
        isDeleted = false;
        earliestDeletionMs = Long.MIN_VALUE;
        runTransition(recovery.prepareFiles(), _ -> startTailing());
      } else if (loop.monotonicMs() < earliestDeletionMs) {
        delayNextTransition();
        runTransition(recovery.loadFiles(), _ -> {});
      } else if (!isDeleted) {
        delayNextTransition();
        runTransition(recovery.deleteIfRedundant(), wasDeleted -> isDeleted = wasDeleted);
      }
    }
  }

  /** Stops permanently, and leaves the files on disk. */
  void shutDown() {
    isPlaced = false;
    nextTransitionMs = Long.MAX_VALUE;
    stopTailing();
  }

  private void startTailing() {
    files
        .findManifest()
        .ifPresent(manifest ->
            tailer =
                new LogTailer(
                    context,
                    files,
                    manifest.checkpoint(),
                    this::recordProgress,
                    failure -> {
                      recordFailure(failure);
                      stopTailing();
                    }));
  }

  private void stopTailing() {
    LogTailer active = tailer;
    if (active != null) {
      tailer = null;
      runTransition(active.stopTailing(), _ -> {});
    }
  }

  private <T> void runTransition(CompletableFuture<T> transition, Consumer<T> onSuccess) {
    isInTransition = true;
    loop.onCompletion(
        transition,
        result -> {
          isInTransition = false;
          onSuccess.accept(result);
          advanceState();
        },
        failure -> {
          isInTransition = false;
          recordFailure(failure);
        });
  }

  private void recordProgress() {
    problem = null;
    waiters.removeIf(this::completeIfReached);
  }

  private void recordFailure(Throwable failure) {
    String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    if (problem == null) {
      LOG.warn(
          "The replica of partition {} is unavailable; retrying: {}",
          files.partition(),
          failure.toString());
    }
    problem = message;
    delayNextTransition();
  }

  private void delayNextTransition() {
    nextTransitionMs = Math.max(nextTransitionMs, loop.monotonicMs() + RETRY_DELAY_MS);
  }

  private boolean completeIfReached(Waiter waiter) {
    if (hasReached(waiter.end())) {
      waiter.reached().complete(null);
    }
    return waiter.reached().isDone();
  }

  private UnflushedBatches getTail() {
    LogTailer active = tailer;
    return active != null
        ? active.getTail()
        : UnflushedBatches.startAt(
            files.findManifest().map(Manifest::checkpoint).orElse(Checkpoint.START));
  }
}
