package dev.baton.jobs.state;

import com.google.protobuf.CodedOutputStream;
import dev.baton.jobs.rule.Measurement;
import dev.baton.jobs.rule.Subtotal;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;

/**
 * Subtotals in the order of their start seconds. The counters are stored as prefix sums, so the sum
 * of any run of buckets is one subtraction. Aggregates stay encoded, because a decoded sketch takes
 * up to eight times the memory. Not thread-safe.
 */
final class Buckets {
  /** The memory of a bucket, without its aggregate. */
  static final int BUCKET_BYTES = 44;

  private static final int COUNTER_COUNT = 4;
  private static final byte[] NO_AGGREGATE = new byte[0];

  private final Measurement measurement;
  private long[] startSeconds = new long[0];
  private AggregateParts[] aggregates = new AggregateParts[0];

  /** For each index up to and including {@link #end}, the counters of all buckets before it. */
  private long[] prefixSums = new long[COUNTER_COUNT];

  private int first;
  private int end;
  private long aggregateBytes;
  private long mergedBytes;

  Buckets(Measurement measurement) {
    this.measurement = measurement;
  }

  void addSubtotal(long startSecond, Subtotal subtotal) {
    int index = findIndex(startSecond);
    if (index == end || startSeconds[index] != startSecond) {
      index = insertBucket(startSecond);
    }
    for (int later = index + 1; later <= end; later++) {
      prefixSums[later * COUNTER_COUNT] += subtotal.eventCount();
      prefixSums[later * COUNTER_COUNT + 1] += subtotal.goodCount();
      prefixSums[later * COUNTER_COUNT + 2] += subtotal.eventWeight();
      prefixSums[later * COUNTER_COUNT + 3] += subtotal.goodWeight();
    }
    setAggregate(index, aggregates[index].withPart(subtotal.aggregate(), measurement));
  }

  /**
   * Returns the counters of the buckets that start from {@code fromSecond} and before {@code
   * toSecond}.
   */
  Subtotal sumCounters(long fromSecond, long toSecond) {
    return subtractPrefixes(findIndex(fromSecond), findIndex(toSecond), NO_AGGREGATE);
  }

  /** Returns the encoded aggregates of the same buckets. */
  List<AggregateParts> listAggregates(long fromSecond, long toSecond) {
    return aggregateBytes == 0
        ? List.of()
        : Arrays.asList(Arrays.copyOfRange(aggregates, findIndex(fromSecond), findIndex(toSecond)));
  }

  /** Writes each bucket's subtotal after the second to which {@code toSecond} maps its start. */
  void writeTo(CodedOutputStream output, LongUnaryOperator toSecond) throws IOException {
    for (int index = first; index < end; index++) {
      // Only the first part's subtotal has the counters.
      int fromIndex = index;
      for (byte[] part : aggregates[index].listParts()) {
        output.writeInt64NoTag(toSecond.applyAsLong(startSeconds[index]));
        subtractPrefixes(fromIndex, index + 1, part).writeTo(output);
        fromIndex = index + 1;
      }
    }
  }

  /** Returns the start of the latest bucket that, with all later ones, exceeds either limit. */
  OptionalLong findExcessBucket(int maxCount, long maxBytes) {
    OptionalLong startSecond = OptionalLong.empty();
    long byteCount = mergedBytes;
    for (int index = first; byteCount > maxBytes || end - index > maxCount; index++) {
      startSecond = OptionalLong.of(startSeconds[index]);
      byteCount -= aggregates[index].mergedBytes();
    }
    return startSecond;
  }

  boolean endsWith(long startSecond) {
    return first < end && startSeconds[end - 1] == startSecond;
  }

  void removeBefore(long startSecond) {
    while (first < end && startSeconds[first] < startSecond) {
      setAggregate(first++, AggregateParts.EMPTY);
    }
  }

  /** Sizes the arrays for the present buckets and a quarter more. */
  void reallocateArrays() {
    int newEnd = end + 1 + (end - first) / 4;
    startSeconds = Arrays.copyOfRange(startSeconds, first, newEnd);
    aggregates = Arrays.copyOfRange(aggregates, first, newEnd);
    prefixSums =
        Arrays.copyOfRange(prefixSums, first * COUNTER_COUNT, (newEnd + 1) * COUNTER_COUNT);
    end -= first;
    first = 0;
  }

  long estimateBytes() {
    return (long) startSeconds.length * BUCKET_BYTES + aggregateBytes;
  }

  /** Returns the index of the first bucket that does not start before {@code second}. */
  private int findIndex(long second) {
    int found = Arrays.binarySearch(startSeconds, first, end, second);
    return found < 0 ? -found - 1 : found;
  }

  private int insertBucket(long startSecond) {
    if (end == startSeconds.length) {
      reallocateArrays();
    }
    int index = findIndex(startSecond);
    int laterCount = end++ - index;
    System.arraycopy(startSeconds, index, startSeconds, index + 1, laterCount);
    System.arraycopy(aggregates, index, aggregates, index + 1, laterCount);
    System.arraycopy(
        prefixSums,
        index * COUNTER_COUNT,
        prefixSums,
        (index + 1) * COUNTER_COUNT,
        (laterCount + 1) * COUNTER_COUNT);
    startSeconds[index] = startSecond;
    aggregates[index] = AggregateParts.EMPTY;
    return index;
  }

  private void setAggregate(int index, AggregateParts aggregate) {
    aggregateBytes += aggregate.estimateBytes() - aggregates[index].estimateBytes();
    mergedBytes += aggregate.mergedBytes() - aggregates[index].mergedBytes();
    aggregates[index] = aggregate;
  }

  private Subtotal subtractPrefixes(int fromIndex, int toIndex, byte[] aggregate) {
    int from = fromIndex * COUNTER_COUNT;
    int to = toIndex * COUNTER_COUNT;
    return new Subtotal(
        prefixSums[to] - prefixSums[from],
        prefixSums[to + 1] - prefixSums[from + 1],
        prefixSums[to + 2] - prefixSums[from + 2],
        prefixSums[to + 3] - prefixSums[from + 3],
        aggregate);
  }
}
