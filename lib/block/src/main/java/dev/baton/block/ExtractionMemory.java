package dev.baton.block;

import dev.baton.common.MemoryPool;
import java.util.concurrent.Semaphore;

/**
 * The memory for extracting one nested field. A small field fits its thread's scratch space. A
 * large one waits for its worst case in {@link MemoryPool#NESTED_FIELDS}, and runs alone if that
 * exceeds the pool. It reserves only once, so extractions cannot deadlock.
 */
final class ExtractionMemory implements AutoCloseable {
  private static final int POOL_MIB =
      (int) Math.max(1, MemoryPool.NESTED_FIELDS.limitBytes() >> 20);
  private static final Semaphore AVAILABLE_MIB = new Semaphore(POOL_MIB, true);
  private static final long MAX_SMALL_BYTES = 8 << 20;
  private static final long BYTES_PER_ROW = 56;

  /** Text is in the builder, in the encoder's buffer and in the block. */
  private static final long BYTES_PER_TEXT_BYTE = 3;

  private final long maxBytes;
  private final Runnable onLarge;
  private long usedBytes;
  private int reservedMib;

  /** Calls {@code onLarge} before it waits for the pool. */
  ExtractionMemory(int rowCount, long maxTextBytes, Runnable onLarge) {
    this.maxBytes = BYTES_PER_ROW * rowCount + BYTES_PER_TEXT_BYTE * maxTextBytes;
    this.onLarge = onLarge;
    reserveBytes(BYTES_PER_ROW * rowCount);
  }

  void reserveText(int byteCount) {
    reserveBytes(BYTES_PER_TEXT_BYTE * byteCount);
  }

  @Override
  public void close() {
    AVAILABLE_MIB.release(reservedMib);
  }

  private void reserveBytes(long bytes) {
    usedBytes += bytes;
    if (usedBytes > MAX_SMALL_BYTES && reservedMib == 0) {
      onLarge.run();
      reservedMib = Math.clamp(maxBytes >> 20, 1, POOL_MIB);
      AVAILABLE_MIB.acquireUninterruptibly(reservedMib);
    }
  }
}
