package dev.baton.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.security.SecureRandom;
import java.util.Arrays;

/** A reusable set of byte strings, stored end to end and numbered in order of insertion. */
final class SliceTable {
  /**
   * The seed is secret, so that no request can be built to collide. Output does not depend on it.
   */
  private static final Hasher64 HASHER = Hashing.komihash5_0(new SecureRandom().nextLong());

  private static final int MAX_INITIAL_SLOT_COUNT = 512;
  private static final int SLOTS_PER_ENTRY = 3;

  /** A slice up to this length fits two words. {@link #bytes} always has this much free space. */
  private static final int SHORT_BYTES = 2 * Long.BYTES;

  private byte[] bytes = new byte[2 * SHORT_BYTES];
  private int[] offsets = new int[3];
  private int[] hashes = new int[2];

  /** Open addressing over the first {@code slotCount} slots; a slot holds an index plus one. */
  private int[] slots = new int[0];

  /** 0 until a lookup needs the hash table, so that a constant column never hashes. */
  private int slotCount;

  private int size;

  int size() {
    return size;
  }

  byte[] bytes() {
    return bytes;
  }

  int[] offsets() {
    return offsets;
  }

  int byteCount() {
    return offsets[size];
  }

  int getOffset(int index) {
    return offsets[index];
  }

  int getLength(int index) {
    return offsets[index + 1] - offsets[index];
  }

  long getCapacityBytes() {
    return bytes.length + (long) Integer.BYTES * (offsets.length + hashes.length + slots.length);
  }

  void clear() {
    size = 0;
    slotCount = 0;
  }

  boolean isEntryEqual(int index, byte[] source, int offset, int length) {
    return getLength(index) == length
        && Bytes.isEqual(bytes, offsets[index], source, offset, length);
  }

  /** Returns the index of the slice, which is added if it is new. */
  int internBytes(byte[] source, int offset, int length) {
    return internSlice(source, offset, length, false);
  }

  /** Like {@link #internBytes}, after replacing invalid UTF-8 with U+FFFD. */
  int internText(byte[] source, int offset, int length) {
    return internSlice(source, offset, length, true);
  }

  private int internSlice(byte[] source, int offset, int length, boolean validateText) {
    if (size == 0) {
      return validateText && !Bytes.isAscii(source, offset, length)
          ? internValidText(source, offset, length)
          : appendEntry(source, offset, length, 0);
    }
    if (size == 1 && isEntryEqual(0, source, offset, length)) {
      return 0;
    }
    if (size * SLOTS_PER_ENTRY >= slotCount) {
      growSlots();
    }
    if (length > SHORT_BYTES) {
      return internLongSlice(source, offset, length, validateText);
    }
    if (offset > source.length - SHORT_BYTES) {
      System.arraycopy(source, offset, bytes, byteCount(), length);
      source = bytes;
      offset = byteCount();
    }
    return internShortSlice(source, offset, length, validateText);
  }

  /**
   * Hashes, compares, validates and copies the slice as two words, with no branch on its length.
   */
  private int internShortSlice(byte[] source, int offset, int length, boolean validateText) {
    long low = Bytes.getLowWord(source, offset, length);
    long high = Bytes.getHighWord(source, offset, length);
    int hash = (int) HASHER.hashLongLongToLong(low, high);
    int mask = slotCount - 1;
    int slot = hash & mask;
    for (; slots[slot] != 0; slot = (slot + 1) & mask) {
      int index = slots[slot] - 1;
      if (hashes[index] == hash
          && getLength(index) == length
          && Bytes.getLowWord(bytes, offsets[index], length) == low
          && Bytes.getHighWord(bytes, offsets[index], length) == high) {
        return index;
      }
    }
    if (validateText && !Bytes.isAscii(low | high)) {
      return internValidText(source, offset, length);
    }
    int start = reserveEntries(1, length);
    Bytes.setLong(bytes, start, low);
    Bytes.setLong(bytes, start + Long.BYTES, high);
    slots[slot] = size + 1;
    return commitEntry(start + length, hash);
  }

  private int internLongSlice(byte[] source, int offset, int length, boolean validateText) {
    int hash = HASHER.hashBytesToInt(source, offset, length);
    int mask = slotCount - 1;
    int slot = hash & mask;
    for (; slots[slot] != 0; slot = (slot + 1) & mask) {
      int index = slots[slot] - 1;
      if (hashes[index] == hash && isEntryEqual(index, source, offset, length)) {
        return index;
      }
    }
    if (validateText && !Bytes.isAscii(source, offset, length)) {
      return internValidText(source, offset, length);
    }
    slots[slot] = size + 1;
    return appendEntry(source, offset, length, hash);
  }

  private int internValidText(byte[] source, int offset, int length) {
    byte[] valid = new String(source, offset, length, UTF_8).getBytes(UTF_8);
    return internBytes(valid, 0, valid.length);
  }

  /**
   * Adds {@code count} slices without looking for equal entries. Slice {@code i} lies from {@code
   * sourceOffsets[i]} to {@code sourceOffsets[i + 1]}.
   */
  void appendSlices(byte[] source, int[] sourceOffsets, int count) {
    int length = sourceOffsets[count] - sourceOffsets[0];
    int start = reserveEntries(count, length);
    System.arraycopy(source, sourceOffsets[0], bytes, start, length);
    int shift = start - sourceOffsets[0];
    for (int i = 1; i <= count; i++) {
      offsets[size + i] = sourceOffsets[i] + shift;
    }
    size += count;
    slotCount = 0;
  }

  private void computeHashes() {
    for (int index = 0; index < size; index++) {
      int offset = offsets[index];
      int length = getLength(index);
      hashes[index] =
          length > SHORT_BYTES
              ? HASHER.hashBytesToInt(bytes, offset, length)
              : (int)
                  HASHER.hashLongLongToLong(
                      Bytes.getLowWord(bytes, offset, length),
                      Bytes.getHighWord(bytes, offset, length));
    }
  }

  private void growSlots() {
    if (slotCount == 0) {
      computeHashes();
    }
    // A table that was large for the previous block starts large, which saves rehashing.
    slotCount =
        Math.max(
            Integer.highestOneBit(size * SLOTS_PER_ENTRY) * 2,
            Math.clamp(slots.length, 8, Math.max(MAX_INITIAL_SLOT_COUNT, slotCount * 8)));
    if (slots.length < slotCount) {
      slots = new int[slotCount];
    } else {
      Arrays.fill(slots, 0, slotCount, 0);
    }
    int mask = slotCount - 1;
    for (int index = 0; index < size; index++) {
      int slot = hashes[index] & mask;
      while (slots[slot] != 0) {
        slot = (slot + 1) & mask;
      }
      slots[slot] = index + 1;
    }
  }

  private int appendEntry(byte[] source, int offset, int length, int hash) {
    int start = reserveEntries(1, length);
    System.arraycopy(source, offset, bytes, start, length);
    return commitEntry(start + length, hash);
  }

  private int commitEntry(int endOffset, int hash) {
    hashes[size] = hash;
    offsets[size + 1] = endOffset;
    return size++;
  }

  /** Returns the offset at which new entries start. */
  private int reserveEntries(int count, int totalLength) {
    int start = offsets[size];
    if (hashes.length - size < count) {
      hashes = Arrays.copyOf(hashes, Math.max(size + count, size * 2));
      offsets = Arrays.copyOf(offsets, hashes.length + 1);
    }
    if (bytes.length - start - SHORT_BYTES < totalLength) {
      bytes =
          Arrays.copyOf(
              bytes, Math.max(start + totalLength + SHORT_BYTES, bytes.length + bytes.length / 2));
    }
    return start;
  }
}
