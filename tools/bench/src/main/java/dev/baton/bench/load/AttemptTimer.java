package dev.baton.bench.load;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Fails an attempt that takes too long. A request that waited for a connection gets the whole
 * timeout again: if it expired just after being sent, every queued request would close a connection
 * and cause a TLS handshake. Thread-safe.
 */
final class AttemptTimer {
  /** The default of the OpenTelemetry SDKs. */
  private static final long TIMEOUT_SECONDS = 10;

  private final ScheduledExecutorService scheduler;
  private final CompletableFuture<IngestReply> reply;
  private @Nullable ScheduledFuture<?> timeout;

  AttemptTimer(ScheduledExecutorService scheduler, CompletableFuture<IngestReply> reply) {
    this.scheduler = scheduler;
    this.reply = reply;
  }

  synchronized void restartTimer() {
    if (timeout != null) {
      timeout.cancel(false);
    }
    ScheduledFuture<?> started =
        scheduler.schedule(
            () -> reply.completeExceptionally(new TimeoutException()),
            TIMEOUT_SECONDS,
            TimeUnit.SECONDS);
    reply.whenComplete((_, _) -> started.cancel(false));
    timeout = started;
  }
}
