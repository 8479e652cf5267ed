package dev.baton.log.map;

import dev.baton.common.EventLoop;
import dev.baton.common.Futures;
import dev.baton.log.Batch;
import dev.baton.log.Position;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Stores a batch in one partition, whichever versions of the map its senders hold.
 *
 * <p>A sender first fences each former owner of the batch, and asks it for the batch. Of two
 * senders with different owners, the one with the higher version therefore either finds the other's
 * batch or makes the other's append fail. Thread-safe.
 */
public final class MappedAppender {
  private static final long MAP_POLL_INTERVAL_MS = 20;

  /** The partition that has a batch, and a position at or before which it is durable. */
  public record Ack(int partition, Position position) {}

  private final FencedLog log;
  private final EventLoop loop;

  public MappedAppender(FencedLog log, EventLoop loop) {
    this.log = log;
    this.loop = loop;
  }

  /**
   * {@code maps} gets the highest version that is known to be stale, and returns the newest map
   * that this node has of the batch's environment.
   */
  public CompletableFuture<Ack> appendBatch(
      LongFunction<PartitionMap> maps, Batch batch, long timeoutMs) {
    return appendAbove(PartitionMap.NO_VERSION, maps, batch, loop.monotonicMs() + timeoutMs);
  }

  private CompletableFuture<Ack> appendAbove(
      long staleVersion, LongFunction<PartitionMap> maps, Batch batch, long deadlineMs) {
    PartitionMap map = maps.apply(staleVersion);
    if (map.version() > staleVersion) {
      return findOrAppend(map, batch, deadlineMs)
          .exceptionallyCompose(failure ->
              Futures.unwrapCause(failure) instanceof StaleMapException
                  ? appendAbove(map.version(), maps, batch, deadlineMs)
                  : CompletableFuture.failedFuture(failure));
    }
    if (loop.monotonicMs() + MAP_POLL_INTERVAL_MS >= deadlineMs) {
      return CompletableFuture.failedFuture(new StaleMapException());
    }
    CompletableFuture<Void> delay = new CompletableFuture<>();
    loop.schedule(MAP_POLL_INTERVAL_MS, () -> delay.complete(null));
    return delay.thenCompose(_ -> appendAbove(staleVersion, maps, batch, deadlineMs));
  }

  private CompletableFuture<Ack> findOrAppend(PartitionMap map, Batch batch, long deadlineMs) {
    if (map.formerMaps().isEmpty()) {
      return appendToOwner(map, batch, deadlineMs);
    }
    return Futures.collectAll(
            map.listFormerOwners(batch.id()).stream()
                .map(partition -> findAck(partition, map, batch, deadlineMs))
                .toList())
        .thenCompose(acks ->
            acks.stream()
                .flatMap(Optional::stream)
                .findFirst()
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> appendToOwner(map, batch, deadlineMs)));
  }

  private CompletableFuture<Optional<Ack>> findAck(
      int partition, PartitionMap map, Batch batch, long deadlineMs) {
    return log.findBatch(
            partition,
            batch.environmentId(),
            batch.id(),
            map.version(),
            deadlineMs - loop.monotonicMs())
        .thenApply(lookup ->
            Optional.ofNullable(lookup.position()).map(position -> new Ack(partition, position)));
  }

  private CompletableFuture<Ack> appendToOwner(PartitionMap map, Batch batch, long deadlineMs) {
    int owner = map.selectOwner(batch.id());
    return log.appendBatch(owner, batch, map.version(), deadlineMs - loop.monotonicMs())
        .thenApply(position -> new Ack(owner, position));
  }
}
