package dev.baton.scan.aggregate;

import dev.baton.scan.MemoryMeter;
import java.security.SecureRandom;
import java.util.Arrays;

/** Assigns dense IDs to 64-bit keys in order of first appearance. Not thread-safe. */
final class LongIndex {
  static final int EMPTY_BYTES = 96;
  private static final int INITIAL_CAPACITY = 2;
  private static final long KEY_BYTES = Long.BYTES + 2 * Integer.BYTES;

  /** Random, so that stored values cannot be chosen to collide. */
  private static final long SEED = new SecureRandom().nextLong();

  private final MemoryMeter memory;
  private long[] keys = new long[INITIAL_CAPACITY];

  /** An open-addressing table of ID + 1, at most half full. */
  private int[] slots = new int[2 * INITIAL_CAPACITY];

  private int size;

  LongIndex(MemoryMeter memory) {
    this.memory = memory;
  }

  /** Returns the ID of {@code key}, which is the previous {@link #size()} if the key is new. */
  int addKey(long key) {
    int slot = findSlot(key);
    return slots[slot] != 0 ? slots[slot] - 1 : insertKey(key);
  }

  long getKey(int id) {
    return keys[id];
  }

  int size() {
    return size;
  }

  /** Releases what its growth has reserved, before the caller drops it. */
  void releaseMemory() {
    memory.addBytes(-KEY_BYTES * (keys.length - INITIAL_CAPACITY));
  }

  private int findSlot(long key) {
    long mixed = (key ^ SEED) * 0x9E3779B97F4A7C15L;
    int mask = slots.length - 1;
    int slot = (int) (((mixed ^ (mixed >>> 32)) * 0xD6E8FEB86659FD93L) >>> 32) & mask;
    while (slots[slot] != 0 && keys[slots[slot] - 1] != key) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private int insertKey(long key) {
    if (size == keys.length) {
      memory.addBytes(KEY_BYTES * size);
      keys = Arrays.copyOf(keys, size * 2);
      slots = new int[size * 4];
      for (int id = 0; id < size; id++) {
        slots[findSlot(keys[id])] = id + 1;
      }
    }
    keys[size] = key;
    slots[findSlot(key)] = size + 1;
    return size++;
  }
}
