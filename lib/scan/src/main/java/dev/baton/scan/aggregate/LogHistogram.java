package dev.baton.scan.aggregate;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.baton.scan.MemoryMeter;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Weights in logarithmic bins, as in DDSketch. A double's sign and exponent select a page, and the
 * top six bits of its significand one of the page's 64 bins. The middle of a bin is within 1/128 of
 * each normal value in it. Only pages in use are allocated, so an outlier costs one page.
 */
final class LogHistogram {
  private static final int PAGE_SHIFT = 52;
  private static final int BIN_SHIFT = 46;
  private static final int PAGE_LENGTH = 1 << (PAGE_SHIFT - BIN_SHIFT);

  private static final int EMPTY_BYTES = 320;

  /** A page and its share of the table. */
  private static final int PAGE_BYTES = 40 + Long.BYTES * PAGE_LENGTH;

  private static final int SIGN_MASK = 1 << 11;

  /** With the three pages that take the weight of removed ones, the state is under 16 KiB. */
  private static final int MAX_TRIMMED_BYTES = 14 << 10;

  private static final int MAX_TRIMMED_PAGE_COUNT = 128;

  /** So many pages fit even with the longest varints. */
  private static final int MIN_RETAINED_PAGE_COUNT = MAX_TRIMMED_BYTES / (2 + 10 * PAGE_LENGTH);

  /** The middle of the magnitudes that telemetry has. */
  private static final int CENTER_PAGE = getPageNumber(1024);

  private static final int OVERFLOW_PAGE = getPageNumber(Double.MAX_VALUE);

  /** Takes a bin that is not empty. */
  @FunctionalInterface
  interface BinConsumer {
    void acceptBin(double value, long weight);
  }

  /**
   * An open-addressing table of page number + 1. The number is its own hash, so neighboring pages
   * do not collide.
   */
  private int[] slots = new int[32];

  private long[][] pages = new long[slots.length][];
  private int pageCount;
  private final MemoryMeter memory;

  LogHistogram(MemoryMeter memory) {
    memory.addBytes(EMPTY_BYTES);
    this.memory = memory;
  }

  void addValue(double value, long weight) {
    // Adding 0.0 turns a negative zero into zero.
    long bits = Double.doubleToRawLongBits(value + 0.0);
    getOrCreatePage((int) (bits >>> PAGE_SHIFT))[(int) (bits >>> BIN_SHIFT) & (PAGE_LENGTH - 1)] +=
        weight;
  }

  /** Visits the bins in no order. */
  void forEachBin(BinConsumer consumer) {
    for (int slot = 0; slot < slots.length; slot++) {
      for (int bin = 0; slots[slot] != 0 && bin < PAGE_LENGTH; bin++) {
        if (pages[slot][bin] != 0) {
          long bits = ((slots[slot] - 1L) << PAGE_SHIFT) | ((long) bin << BIN_SHIFT);
          consumer.acceptBin(
              bits == 0 ? 0 : Double.longBitsToDouble(bits | (1L << (BIN_SHIFT - 1))),
              pages[slot][bin]);
        }
      }
    }
  }

  /**
   * Keeps as many pages as the limits allow, those nearest to {@link #CENTER_PAGE} first. The
   * weight of the others moves outward, to zero or to the largest magnitude, so each retained value
   * keeps its rank. The bin that it takes there is its page's distance from the center, for {@link
   * #isTrimmedAt}. Idempotent, and independent of the order of {@link #slots}.
   */
  void trimPages() {
    if (!mayBeTrimmed()) {
      return;
    }
    List<Integer> numbers =
        Arrays.stream(slots)
            .map(slot -> slot - 1)
            .filter(number -> number > 0 && (number & ~SIGN_MASK) != OVERFLOW_PAGE)
            .boxed()
            .sorted(
                Comparator.comparingInt(LogHistogram::computeDistance)
                    .thenComparingInt(number -> number))
            .toList();
    int retainedCount = 0;
    int encodedBytes = 0;
    for (int number : numbers) {
      encodedBytes += CodedOutputStream.computeUInt32SizeNoTag(number);
      for (long weight : getOrCreatePage(number)) {
        encodedBytes += CodedOutputStream.computeUInt64SizeNoTag(weight);
      }
      if (retainedCount == MAX_TRIMMED_PAGE_COUNT || encodedBytes > MAX_TRIMMED_BYTES) {
        collapsePages(numbers.subList(retainedCount, numbers.size()));
        return;
      }
      retainedCount++;
    }
  }

  boolean mayBeTrimmed() {
    return pageCount > MIN_RETAINED_PAGE_COUNT;
  }

  /**
   * Returns whether a page between the center and the magnitude of {@code value} may be trimmed.
   */
  boolean isTrimmedAt(double value) {
    int number = getPageNumber(Math.abs(value));
    int binCount = Math.min(computeDistance(number) + 1, PAGE_LENGTH);
    return (number < CENTER_PAGE
            ? IntStream.of(0)
            : IntStream.of(OVERFLOW_PAGE, SIGN_MASK | OVERFLOW_PAGE))
        .map(this::findSlot)
        .anyMatch(slot ->
            slots[slot] != 0
                && Arrays.stream(pages[slot], 1, binCount).anyMatch(weight -> weight != 0));
  }

  void writeState(CodedOutputStream output) throws IOException {
    output.writeUInt32NoTag(pageCount);
    for (int slot = 0; slot < slots.length; slot++) {
      if (slots[slot] != 0) {
        output.writeUInt32NoTag(slots[slot] - 1);
        for (long weight : pages[slot]) {
          output.writeUInt64NoTag(weight);
        }
      }
    }
  }

  void mergeState(CodedInputStream input) throws IOException {
    for (int remainingCount = input.readUInt32(); remainingCount > 0; remainingCount--) {
      long[] page = getOrCreatePage(input.readUInt32());
      for (int bin = 0; bin < PAGE_LENGTH; bin++) {
        page[bin] += input.readUInt64();
      }
    }
  }

  private static int getPageNumber(double value) {
    return (int) (Double.doubleToRawLongBits(value) >>> PAGE_SHIFT);
  }

  private static int computeDistance(int pageNumber) {
    return Math.abs((pageNumber & ~SIGN_MASK) - CENTER_PAGE);
  }

  private void collapsePages(List<Integer> numbers) {
    for (int number : numbers) {
      int target = (number & ~SIGN_MASK) < CENTER_PAGE ? 0 : (number & SIGN_MASK) | OVERFLOW_PAGE;
      long weight = Arrays.stream(getOrCreatePage(number)).sum();
      getOrCreatePage(target)[Math.min(computeDistance(number), PAGE_LENGTH - 1)] += weight;
    }
    // Clearing a slot breaks probe sequences, so all slots are found first.
    for (int slot : numbers.stream().mapToInt(this::findSlot).toArray()) {
      slots[slot] = 0;
    }
    pageCount -= numbers.size();
    memory.addBytes((long) -PAGE_BYTES * numbers.size());
    rebuildTable(2 * MAX_TRIMMED_PAGE_COUNT);
  }

  private long[] getOrCreatePage(int number) {
    int slot = findSlot(number);
    return slots[slot] != 0 ? pages[slot] : createPage(number);
  }

  private int findSlot(int number) {
    int slot = number & (slots.length - 1);
    while (slots[slot] != number + 1 && slots[slot] != 0) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private long[] createPage(int number) {
    memory.addBytes(PAGE_BYTES);
    if (++pageCount > slots.length * 3 / 4) {
      rebuildTable(slots.length * 2);
    }
    long[] page = new long[PAGE_LENGTH];
    putPage(number, page);
    return page;
  }

  private void rebuildTable(int slotCount) {
    int[] oldSlots = slots;
    long[][] oldPages = pages;
    slots = new int[slotCount];
    pages = new long[slots.length][];
    for (int slot = 0; slot < oldSlots.length; slot++) {
      if (oldSlots[slot] != 0) {
        putPage(oldSlots[slot] - 1, oldPages[slot]);
      }
    }
  }

  private void putPage(int number, long[] page) {
    int slot = findSlot(number);
    slots[slot] = number + 1;
    pages[slot] = page;
  }
}
