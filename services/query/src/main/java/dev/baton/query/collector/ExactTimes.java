package dev.baton.query.collector;

import dev.baton.block.Block;
import dev.baton.scan.RowSelection;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The times of selected rows, including those that the time column clamps. */
final class ExactTimes {
  private final @Nullable Instant[] clampedTimes;

  /** It is a read of {@code rows}. */
  ExactTimes(Block block, RowSelection rows) {
    clampedTimes = new Instant[block.exactTimeColumn().valueCount() == 0 ? 0 : rows.size()];
    rows.forEachExactTime(block, (time, position) -> clampedTimes[position] = time);
  }

  /** Returns whether {@code timeNs} of the time column may stand for another time. */
  static boolean isClamped(long timeNs) {
    return timeNs == Long.MIN_VALUE || timeNs == Long.MAX_VALUE;
  }

  /** Returns the time at {@code position}, whose value in the time column is {@code timeNs}. */
  Instant getTime(int position, long timeNs) {
    Instant time = clampedTimes.length == 0 ? null : clampedTimes[position];
    return time == null ? Instant.EPOCH.plusNanos(timeNs) : time;
  }
}
