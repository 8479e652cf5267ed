package dev.baton.jobs.worker;

import dev.baton.common.EventLoop;
import dev.baton.scan.RowSelection;
import java.util.HashMap;
import java.util.Map;

/**
 * What the workers of one loop share: scratch space, and each environment's use of the loop's time.
 * Confined to that loop.
 */
public final class WorkerThread {
  private static final long INTERVAL_MS = 500;
  private static final long MIN_SHARE_MS = 5;

  /** Every node's state thread merges results, at about this rate. */
  private static final int RESULT_BYTES_PER_MS = 8 << 10;

  private final EventLoop loop;
  private final RowSelection rows = new RowSelection();
  private final Map<Integer, Long> usedMsByEnvironmentId = new HashMap<>();
  private long intervalEndMs = Long.MIN_VALUE;
  private long totalUsedMs;

  public WorkerThread(EventLoop loop) {
    this.loop = loop;
  }

  public EventLoop loop() {
    return loop;
  }

  RowSelection rows() {
    return rows;
  }

  /** An environment may use half of the time that is unused. */
  boolean hasTimeLeft(int environmentId) {
    if (loop.monotonicMs() >= intervalEndMs) {
      intervalEndMs = loop.monotonicMs() + INTERVAL_MS;
      usedMsByEnvironmentId.clear();
      totalUsedMs = 0;
    }
    return usedMsByEnvironmentId.getOrDefault(environmentId, 0L)
        < Math.max(MIN_SHARE_MS, (INTERVAL_MS - totalUsedMs) / 2);
  }

  /** The interval does not run out during counting, or one long batch would renew its own share. */
  void chargeTime(int environmentId, long elapsedMs) {
    intervalEndMs += elapsedMs;
    addUsage(environmentId, elapsedMs);
  }

  void chargeResults(int environmentId, int byteCount) {
    addUsage(environmentId, byteCount / RESULT_BYTES_PER_MS);
  }

  private void addUsage(int environmentId, long usedMs) {
    if (usedMs > 0) {
      usedMsByEnvironmentId.merge(environmentId, usedMs, Long::sum);
      totalUsedMs += usedMs;
    }
  }
}
