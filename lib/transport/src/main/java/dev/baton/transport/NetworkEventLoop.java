package dev.baton.transport;

import dev.baton.common.Cancellable;
import dev.baton.common.EventLoop;
import dev.baton.common.FatalErrors;
import dev.baton.common.ThreadEventLoop;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/** Runs protocol classes on a network thread. A task that throws halts the process. */
public record NetworkEventLoop(ScheduledExecutorService thread) implements EventLoop {
  @Override
  public long monotonicMs() {
    return ThreadEventLoop.readMonotonicMs();
  }

  @Override
  public long wallClockMs() {
    return System.currentTimeMillis();
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(() -> FatalErrors.runOrHalt(task));
  }

  @Override
  public Cancellable schedule(long delayMs, Runnable task) {
    ScheduledFuture<?> timer =
        thread.schedule(() -> FatalErrors.runOrHalt(task), delayMs, TimeUnit.MILLISECONDS);
    return () -> timer.cancel(false);
  }
}
