package dev.baton.query.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.Futures;
import dev.baton.common.UnavailableException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class QueryQueuesTest {
  private static final int MIB = 1 << 20;

  /** Fails any query that has to wait. */
  private static final CompletableFuture<RuntimeException> CANCELLED =
      CompletableFuture.completedFuture(new UnavailableException("cancelled"));

  private final QueryQueues queues = new QueryQueues(1);
  private final QueryMemoryPool pool = new QueryMemoryPool(800 * MIB, 900 * MIB);

  @Test
  void queriesThatFailOneAnotherAllFinish() {
    int queryCount = 100;
    Phaser firstAttempts = new Phaser(queryCount);
    AtomicInteger attemptCount = new AtomicInteger();
    Supplier<Boolean> query =
        () -> {
          boolean isFirstAttempt = attemptCount.incrementAndGet() <= queryCount;
          try (QueryMemoryPool.Reservation memory = pool.openReservation(1, "")) {
            memory.addBytes(8 * MIB);
            if (isFirstAttempt) {
              firstAttempts.arriveAndAwaitAdvance();
            }
            memory.addBytes(700 * MIB);
            return true;
          } finally {
            if (isFirstAttempt) {
              firstAttempts.arriveAndAwaitAdvance();
            }
          }
        };
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<CompletableFuture<Boolean>> answers =
          Stream.generate(() ->
                  CompletableFuture.supplyAsync(
                      () -> queues.runWithMemoryRetries(1, new CompletableFuture<>(), query),
                      threads))
              .limit(queryCount)
              .toList();
      assertThat(Futures.collectAll(answers).join()).containsOnly(true);
    }
    assertThat(attemptCount.get()).isBetween(queryCount + 1, 2 * queryCount);
  }

  @Test
  void slowQueryAboveTheLimitRestartsInItsTurnAndAFastOneOvertakes() {
    CompletableFuture<Boolean> preemption = new CompletableFuture<>();
    CompletableFuture<String> answer = new CompletableFuture<>();
    AtomicInteger attemptCount = new AtomicInteger();
    Supplier<String> slowQuery =
        () ->
            queues.runWithSlowQueryLimit(
                1,
                new CompletableFuture<>(),
                cancellation -> {
                  attemptCount.incrementAndGet();
                  CompletableFuture<String> attempt = answer.copy();
                  cancellation
                      .thenAccept(attempt::completeExceptionally)
                      .thenRun(() -> preemption.complete(true));
                  return Futures.awaitResult(attempt);
                });
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<CompletableFuture<String>> answers =
          Stream.generate(() -> CompletableFuture.supplyAsync(slowQuery, threads))
              .limit(2)
              .toList();
      preemption.join();
      answer.complete(queues.runWithSlowQueryLimit(1, new CompletableFuture<>(), _ -> "answer"));
      assertThat(Futures.collectAll(answers).join()).containsExactly("answer", "answer");
    }
    assertThat(attemptCount).hasValue(3);
  }

  @Test
  void otherFailuresAreNotRetried() {
    AtomicInteger attemptCount = new AtomicInteger();
    assertThatThrownBy(() ->
            queues.runWithMemoryRetries(
                1,
                CANCELLED,
                () -> {
                  throw new UnavailableException("attempt " + attemptCount.incrementAndGet());
                }))
        .hasMessage("attempt 1");
  }

  @Test
  void burstDelaysOnlyItsOwnEnvironmentAndCancellationLeaksNoPermit() {
    assertThatThrownBy(() -> prepareConcurrently(List.of(1, 1, 1, 1, 1))).hasMessage("cancelled");
    assertThat(prepareConcurrently(List.of(1, 1, 1, 1, 2))).isEqualTo(5);
  }

  @Test
  void slowQueriesDoNotKeepTheirPermits() {
    assertThat(runConcurrently(10)).isEqualTo(10);
  }

  /** Starts each query while all earlier ones are in preparation. Returns their count. */
  private int prepareConcurrently(List<Integer> environmentIds) {
    if (environmentIds.isEmpty()) {
      return 0;
    }
    return queues.runPaced(
        environmentIds.getFirst(),
        CANCELLED,
        () -> {
          int laterCount = prepareConcurrently(environmentIds.subList(1, environmentIds.size()));
          return () -> 1 + laterCount;
        });
  }

  /** Starts each query while all earlier ones run. Returns their count. */
  private int runConcurrently(int queryCount) {
    return queryCount == 0
        ? 0
        : queues.runPaced(
            1, new CompletableFuture<>(), () -> () -> 1 + runConcurrently(queryCount - 1));
  }
}
