package dev.baton.common;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * One thread, its timers and its clocks. Protocol classes take time and scheduling only from here,
 * so that a simulation can drive them. Every method may be called from any thread.
 */
public interface EventLoop extends Executor {
  /** Returns milliseconds since an arbitrary origin that all loops of one process share. */
  long monotonicMs();

  /** Returns Unix time in milliseconds. It may be wrong, and may jump in either direction. */
  long wallClockMs();

  /** Runs {@code task} on this loop after {@code delayMs}. */
  Cancellable schedule(long delayMs, Runnable task);

  /**
   * Runs one of the callbacks on this loop when {@code future} completes. {@code onFailure} gets
   * the unwrapped cause. An exception from a callback is fatal, where a future would hide it.
   */
  default <T> void onCompletion(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    future.whenComplete((value, failure) ->
        execute(() -> {
          if (failure == null) {
            onSuccess.accept(value);
          } else {
            onFailure.accept(Futures.unwrapCause(failure));
          }
        }));
  }
}
