package dev.baton.replica.lifecycle;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Blocking work on a replica's files. */
@FunctionalInterface
interface DiskTask {
  void run() throws IOException;

  /** Runs {@code task} on {@code executor}. An {@link Error} is left to the thread's handler. */
  static CompletableFuture<Void> submitTask(Executor executor, DiskTask task) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    executor.execute(() -> {
      try {
        task.run();
        result.complete(null);
      } catch (IOException | RuntimeException e) {
        result.completeExceptionally(e);
      }
    });
    return result;
  }
}
