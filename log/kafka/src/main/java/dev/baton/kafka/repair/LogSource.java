package dev.baton.kafka.repair;

/**
 * A copy of a log that another is repaired from. Methods block, and return no bytes if the copy
 * lacks the data.
 */
interface LogSource {
  /**
   * Returns up to a segment's worth of valid batches, of which the first contains {@code offset}.
   */
  byte[] readBatches(long offset, long endOffset);

  byte[] readSnapshot(String fileName);
}
