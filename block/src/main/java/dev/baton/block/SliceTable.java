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

  private byte[] bytes = new byte[16];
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
    if (size == 1 && isEntryEqual(0, source, offset, length)) {
      return 0;
    }
    int hash = 0;
    int slot = 0;
    if (size > 0) {
      if (size * SLOTS_PER_ENTRY >= slotCount) {
        growSlots();
      }
      hash = HASHER.hashBytesToInt(source, offset, length);
      slot = findSlot(slots, slotCount, hash, source, offset, length);
      if (slots[slot] != 0) {
        return slots[slot] - 1;
      }
    }
    if (validateText && !Bytes.isAscii(source, offset, length)) {
      byte[] valid = new String(source, offset, length, UTF_8).getBytes(UTF_8);
      return internBytes(valid, 0, valid.length);
    }
    if (size > 0) {
      slots[slot] = size + 1;
    }
    return appendEntry(source, offset, length, hash);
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

  /** Returns the slot that has the slice, or else the empty slot where it belongs. */
  private int findSlot(
      int[] table, int tableSize, int hash, byte[] source, int offset, int length) {
    for (int slot = hash & (tableSize - 1); ; slot = (slot + 1) & (tableSize - 1)) {
      int index = table[slot] - 1;
      if (index < 0 || (hashes[index] == hash && isEntryEqual(index, source, offset, length))) {
        return slot;
      }
    }
  }

  private void computeHashes() {
    for (int index = 0; index < size; index++) {
      hashes[index] = HASHER.hashBytesToInt(bytes, offsets[index], getLength(index));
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
    hashes[size] = hash;
    offsets[size + 1] = start + length;
    return size++;
  }

  /** Returns the offset at which new entries start. */
  private int reserveEntries(int count, int totalLength) {
    int start = offsets[size];
    if (hashes.length - size < count) {
      hashes = Arrays.copyOf(hashes, Math.max(size + count, size * 2));
      offsets = Arrays.copyOf(offsets, hashes.length + 1);
    }
    if (bytes.length - start < totalLength) {
      bytes = Arrays.copyOf(bytes, Math.max(start + totalLength, bytes.length + bytes.length / 2));
    }
    return start;
  }
}
