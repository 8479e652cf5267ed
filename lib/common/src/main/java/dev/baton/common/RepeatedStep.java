package dev.baton.common;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts an asynchronous step when it is polled, at most once per interval and never twice at a
 * time. Confined to {@code loop}.
 */
public final class RepeatedStep {
  private static final Logger LOG = LoggerFactory.getLogger(RepeatedStep.class);

  private final EventLoop loop;
  private final String description;
  private final Supplier<CompletableFuture<?>> step;
  private long lastStartMs = Long.MIN_VALUE / 2;
  private boolean isRunning;
  private boolean isFailing;

  public RepeatedStep(EventLoop loop, String description, Supplier<CompletableFuture<?>> step) {
    this.loop = loop;
    this.description = description;
    this.step = step;
  }

  public void runIfDue(long intervalMs) {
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
