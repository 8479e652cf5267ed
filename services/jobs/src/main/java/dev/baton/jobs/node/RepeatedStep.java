package dev.baton.jobs.node;

import dev.baton.common.EventLoop;
import dev.baton.log.ReadResult;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts an asynchronous step when it is polled, at most once per interval and never twice at a
 * time. Confined to {@code loop}.
 */
final class RepeatedStep {
  private static final Logger LOG = LoggerFactory.getLogger(RepeatedStep.class);

  private final EventLoop loop;
  private final String description;
  private final Supplier<CompletableFuture<?>> step;
  private long lastStartMs = ReadResult.NEVER_FRESH;
  private boolean isRunning;
  private boolean isFailing;

  RepeatedStep(EventLoop loop, String description, Supplier<CompletableFuture<?>> step) {
    this.loop = loop;
    this.description = description;
    this.step = step;
  }

  void runIfDue(long intervalMs) {
    if (!isRunning && loop.monotonicMs() - lastStartMs >= intervalMs) {
      isRunning = true;
      lastStartMs = loop.monotonicMs();
      loop.onCompletion(step.get(), _ -> finishStep(null), this::finishStep);
    }
  }

  private void finishStep(@Nullable Throwable failure) {
    if (failure != null && !isFailing) {
      LOG.warn("Cannot {}; retrying: {}", description, failure.toString());
    }
    isFailing = failure != null;
    isRunning = false;
  }
}
