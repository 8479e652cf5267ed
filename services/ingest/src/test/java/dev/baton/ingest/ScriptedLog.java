package dev.baton.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.log.Batch;
import dev.baton.log.BatchId;
import dev.baton.log.Position;
import dev.baton.log.map.FencedLog;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Records appends, and answers them as a test decides. */
public final class ScriptedLog implements FencedLog {
  /** A call of {@link #appendBatch} and its result. */
  public record Append(int partition, Batch batch, CompletableFuture<Position> result) {}

  public final List<Append> appends = new CopyOnWriteArrayList<>();

  /** The indexes in {@link #appends} whose batches an abandonment has erased. */
  public final Set<Integer> lostIndexes = ConcurrentHashMap.newKeySet();

  /** The indexes in {@link #appends} whose batches are in a gap of the replicas. */
  public final Set<Integer> gapIndexes = ConcurrentHashMap.newKeySet();

  public volatile Function<Batch, CompletableFuture<Position>> outcome =
      _ -> CompletableFuture.completedFuture(new Position(2, 7));

  @Override
  public CompletableFuture<Position> appendBatch(
      int partition, Batch batch, long mapVersion, long timeoutMs) {
    assertThat(timeoutMs).isBetween(1L, 4_999L);
    Append append = new Append(partition, batch, outcome.apply(batch));
    appends.add(append);
    return append.result();
  }

  @Override
  public CompletableFuture<Lookup> findBatch(
      int partition,
      int environmentId,
      BatchId id,
      int eventCount,
      long mapVersion,
      long timeoutMs) {
    assertThat(appends)
        .map(Append::batch)
        .filteredOn(batch -> batch.id().equals(id))
        .allMatch(batch -> eventCount == 0 || batch.eventCount() == eventCount);
    // As a simplification, all partitions share one sequence, in which each append counts once.
    return CompletableFuture.completedFuture(
        IntStream.range(0, appends.size())
            .filter(index -> !lostIndexes.contains(index))
            .filter(index -> appends.get(index).partition() == partition)
            .filter(index -> appends.get(index).batch().id().equals(id))
            .mapToObj(index ->
                gapIndexes.contains(index)
                    ? new Lookup(null, 0, 0, true)
                    : new Lookup(new Position(2, 7), 0, index + 1))
            .findFirst()
            .orElse(new Lookup(null, 0)));
  }
}
