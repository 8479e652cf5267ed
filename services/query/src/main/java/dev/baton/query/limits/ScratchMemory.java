package dev.baton.query.limits;

import dev.baton.block.BlockHeader;
import dev.baton.common.MemoryPool;
import dev.baton.scan.RowSelection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/**
 * Bounds the scratch memory of all scans in this process. Each thread has enough for a row group. A
 * large batch is stored as one block, and steps on such blocks take turns in a shared allowance.
 */
public final class ScratchMemory {
  private static final long ALLOWANCE_BYTES = MemoryPool.SCANS.limitBytes();
  private static final int ALLOWANCE_MIB = (int) Math.max(1, ALLOWANCE_BYTES >> 20);
  private static final Semaphore AVAILABLE_MIB = new Semaphore(ALLOWANCE_MIB, true);

  /** An environment's steps first queue for its own part, so that they cannot crowd out others. */
  private static final int ENVIRONMENT_MIB = Math.ceilDiv(ALLOWANCE_MIB * 3, 5);

  private static final Map<Integer, Semaphore> AVAILABLE_MIB_BY_ENVIRONMENT =
      new ConcurrentHashMap<>();

  /** A step holds few of a row group's columns at once. */
  private static final long THREAD_BYTES = 8 << 20;

  private static final int MAX_GROUP_ROW_COUNT = 1 << 15;
  private static final int MAX_GROUP_BYTES = 16 << 20;
  private static final long BUFFER_BYTES_PER_ROW = 64;

  private ScratchMemory() {}

  /** Returns how many threads the heap has scratch memory for. */
  public static int getMaxThreadCount() {
    return (int) Math.max(1, ALLOWANCE_BYTES / THREAD_BYTES);
  }

  /** Returns {@code threadRows}, or for a large block buffers that the thread does not retain. */
  public static RowSelection selectBuffers(BlockHeader block, RowSelection threadRows) {
    return isLarge(block) ? QueryScheduler.createSelection() : threadRows;
  }

  /** Runs a {@code step} that reads {@code block}. For a large block it may first wait. */
  public static boolean runStep(BlockHeader block, BooleanSupplier step) {
    if (!isLarge(block)) {
      return step.getAsBoolean();
    }
    int requiredMib =
        Math.clamp(
            (BUFFER_BYTES_PER_ROW * block.rowCount() + block.decodedBytes()) >> 20,
            1,
            ENVIRONMENT_MIB);
    Semaphore ownMib =
        AVAILABLE_MIB_BY_ENVIRONMENT.computeIfAbsent(
            QueryScheduler.getRunningEnvironmentId(), _ -> new Semaphore(ENVIRONMENT_MIB, true));
    ownMib.acquireUninterruptibly(requiredMib);
    AVAILABLE_MIB.acquireUninterruptibly(requiredMib);
    try {
      return step.getAsBoolean();
    } finally {
      AVAILABLE_MIB.release(requiredMib);
      ownMib.release(requiredMib);
    }
  }

  private static boolean isLarge(BlockHeader block) {
    return block.rowCount() > MAX_GROUP_ROW_COUNT || block.decodedBytes() > MAX_GROUP_BYTES;
  }
}
