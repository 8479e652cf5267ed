package dev.baton.engine;

import static java.util.Objects.requireNonNull;

import dev.baton.common.UnavailableException;
import dev.baton.node.NodeHealth;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets a log server wait for other nodes while it starts. */
public final class LogServerStartup {
  private static final Logger LOG = LoggerFactory.getLogger(LogServerStartup.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final int ATTEMPTS_PER_WARNING = 10;

  private LogServerStartup() {}

  /**
   * Repeats {@code step} until it is available, and meanwhile reports its last failure in {@code
   * health}.
   */
  public static <T> T retryUntilAvailable(NodeHealth health, Supplier<T> step) {
    AtomicReference<List<String>> problems = new AtomicReference<>(List.of());
    health.addReadinessCheck(() -> requireNonNull(problems.get()));
    T result =
        retryUntilAvailable(() -> {
          try {
            return step.get();
          } catch (UnavailableException e) {
            problems.set(List.of("the log server cannot start: " + e.getMessage()));
            throw e;
          }
        });
    problems.set(List.of());
    return result;
  }

  /** Repeats {@code step} for as long as it throws {@link UnavailableException}. */
  public static <T> T retryUntilAvailable(Supplier<T> step) {
    for (int attempt = 0; ; attempt++) {
      try {
        return step.get();
      } catch (UnavailableException e) {
        if (attempt % ATTEMPTS_PER_WARNING == 0) {
          LOG.warn("The log server cannot start yet: {}", e.getMessage());
        }
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
    }
  }
}
