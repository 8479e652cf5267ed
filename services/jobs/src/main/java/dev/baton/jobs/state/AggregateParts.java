package dev.baton.jobs.state;

import dev.baton.jobs.rule.Measurement;
import dev.baton.jobs.rule.PartialAggregate;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The encoded aggregate of one bucket: a merged part, and later additions. Those are merged when
 * they reach a quarter of its size, so an addition costs time in proportion to its own size.
 * Immutable.
 */
final class AggregateParts {
  static final AggregateParts EMPTY = new AggregateParts(new byte[0], null);

  private static final int MAX_EAGER_MERGE_BYTES = 256;
  private static final int PART_OVERHEAD_BYTES = 48;

  private final byte[] lastPart;
  private final @Nullable AggregateParts earlier;
  private final int mergedBytes;
  private final int addedBytes;

  private AggregateParts(byte[] lastPart, @Nullable AggregateParts earlier) {
    this.lastPart = lastPart;
    this.earlier = earlier;
    mergedBytes = earlier == null ? lastPart.length : earlier.mergedBytes;
    addedBytes = earlier == null ? 0 : earlier.addedBytes + lastPart.length + PART_OVERHEAD_BYTES;
  }

  int mergedBytes() {
    return mergedBytes;
  }

  int estimateBytes() {
    return mergedBytes == 0 ? 0 : mergedBytes + PART_OVERHEAD_BYTES + addedBytes;
  }

  AggregateParts withPart(byte[] part, Measurement measurement) {
    if (part.length == 0) {
      return this;
    }
    AggregateParts extended = new AggregateParts(part, mergedBytes == 0 ? null : this);
    if (mergedBytes == 0
        || (mergedBytes > MAX_EAGER_MERGE_BYTES && extended.addedBytes < mergedBytes / 4)) {
      return extended;
    }
    PartialAggregate merged = new PartialAggregate(measurement);
    extended.listParts().forEach(merged::mergeAggregate);
    return new AggregateParts(merged.toSubtotal().aggregate(), null);
  }

  /**
   * Returns at least one part. Adding them to {@link #EMPTY} in this order gives the same parts.
   */
  Deque<byte[]> listParts() {
    Deque<byte[]> parts = new ArrayDeque<>(1);
    for (AggregateParts link = this; link != null; link = link.earlier) {
      parts.addFirst(link.lastPart);
    }
    return parts;
  }
}
