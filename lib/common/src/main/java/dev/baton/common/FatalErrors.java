package dev.baton.common;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the process after a broken invariant: a restart recovers, whereas continuing may corrupt.
 */
public final class FatalErrors {
  private static final Logger LOG = LoggerFactory.getLogger(FatalErrors.class);
  private static final int EXIT_SOFTWARE_ERROR = 70;

  private FatalErrors() {}

  /** Runs {@code task}, and halts the process if it throws. */
  public static void runOrHalt(Runnable task) {
    try {
      task.run();
    } catch (Throwable failure) {
      haltProcess(failure);
    }
  }

  /** Logs {@code failure} and halts without running shutdown hooks. */
  public static void haltProcess(Throwable failure) {
    try {
      LOG.error("Fatal error on thread {}", Thread.currentThread().getName(), failure);
    } finally {
      Runtime.getRuntime().halt(EXIT_SOFTWARE_ERROR);
    }
  }
}
