package dev.baton.verify.api;

import dev.baton.common.Futures;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs blocking calls on a bounded number of virtual threads. */
public final class ParallelCalls {
  private ParallelCalls() {}

  /** Returns the results in the order of {@code inputs}. A failure cancels the remaining calls. */
  public static <T, R> List<R> mapAll(Collection<T> inputs, int threadCount, Function<T, R> call) {
    ExecutorService executor =
        Executors.newFixedThreadPool(threadCount, Thread.ofVirtual().factory());
    try {
      List<CompletableFuture<R>> results =
          inputs.stream()
              .map(input -> CompletableFuture.supplyAsync(() -> call.apply(input), executor))
              .toList();
      return results.stream().map(Futures::awaitResult).toList();
    } finally {
      executor.shutdownNow();
    }
  }

  public static <T> void runAll(Collection<T> inputs, int threadCount, Consumer<T> call) {
    mapAll(
        inputs,
        threadCount,
        input -> {
          call.accept(input);
          return input;
        });
  }
}
