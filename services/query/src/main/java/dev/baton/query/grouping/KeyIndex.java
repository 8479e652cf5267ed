package dev.baton.query.grouping;

import com.google.protobuf.CodedInputStream;
import dev.baton.scan.MemoryMeter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * One level of a grouping: gives keys dense IDs in order of first appearance. Callers queue keys,
 * and then collect all their IDs. Keys are looked up in batches, so that the cache misses of a
 * large table overlap.
 */
final class KeyIndex {
  private static final int BATCH_SIZE = 128;
  private static final int MAX_BATCH_BYTES = 16 << 10;
  private static final int EMPTY_BYTES = 3 << 10;

  private final MemoryMeter memory;
  private final KeyList keys;
  private final KeyList batch;
  private final ByteBuffer number = ByteBuffer.allocate(Long.BYTES);
  private final int[] batchHashes = new int[BATCH_SIZE];
  private final long[] batchSlots = new long[BATCH_SIZE];

  /**
   * Open addressing, at most half full. A slot has the hash in its upper half, and ID + 1 in its
   * lower half.
   */
  private long[] slots = new long[16];

  private int[] queuedIds = new int[BATCH_SIZE];
  private int resolvedCount;

  KeyIndex(MemoryMeter memory) {
    memory.addBytes(EMPTY_BYTES);
    this.memory = memory;
    this.keys = new KeyList(memory);
    this.batch = new KeyList(memory);
  }

  /** Returns the keys by ID. */
  KeyList keys() {
    return keys;
  }

  /** Queues a key, and returns its index in the next result of {@link #collectIds}. */
  int queueKey(int parent, byte typeCode, byte[] value, int offset, int length) {
    if (batch.size() == BATCH_SIZE || batch.byteCount() > MAX_BATCH_BYTES) {
      resolveBatch();
    }
    batch.addKey(parent, typeCode, value, offset, length);
    return resolvedCount + batch.size() - 1;
  }

  int queueNumber(int parent, KeyType type, long bits) {
    return queueKey(parent, type.code, number.putLong(0, bits).array(), 0, Long.BYTES);
  }

  /** Returns the IDs of the queued keys, valid until the next one is queued. */
  int[] collectIds() {
    resolveBatch();
    resolvedCount = 0;
    return queuedIds;
  }

  /**
   * Adds what {@link KeyList#writeKeys} wrote, and returns the ID of each key. {@code parents} is
   * the previous level's result.
   */
  int[] mergeKeys(CodedInputStream input, int[] parents) throws IOException {
    int count = input.readUInt32();
    for (int index = 0; index < count; index++) {
      int parent = parents[input.readUInt32()];
      byte[] key = input.readByteArray();
      queueKey(parent, key[0], key, 1, key.length - 1);
    }
    memory.addBytes((long) Integer.BYTES * count);
    return Arrays.copyOf(collectIds(), count);
  }

  /** Each loop loads one step of every lookup, and has no branch that depends on the load. */
  private void resolveBatch() {
    int count = batch.size();
    if (resolvedCount + count > queuedIds.length) {
      memory.addBytes((long) Integer.BYTES * queuedIds.length);
      queuedIds = Arrays.copyOf(queuedIds, queuedIds.length * 2);
    }
    for (int i = 0; i < count; i++) {
      batchHashes[i] = batch.hashKey(i);
    }
    for (int i = 0; i < count; i++) {
      batchSlots[i] = slots[batchHashes[i] & (slots.length - 1)];
    }
    for (int i = 0; i < count; i++) {
      int id = (int) batchSlots[i] - 1;
      queuedIds[resolvedCount + i] =
          keys.getParent(Math.max(id, 0)) == batch.getParent(i) ? id : -1;
    }
    for (int i = 0; i < count; i++, resolvedCount++) {
      int id = queuedIds[resolvedCount];
      if (id < 0 || !keys.isKeyEqual(id, batch, i)) {
        queuedIds[resolvedCount] = internKey(i);
      }
    }
    batch.clear();
  }

  private int internKey(int batchIndex) {
    int hash = batchHashes[batchIndex];
    int mask = slots.length - 1;
    int slot = hash & mask;
    for (; slots[slot] != 0; slot = (slot + 1) & mask) {
      int id = (int) slots[slot] - 1;
      if ((int) (slots[slot] >>> 32) == hash && keys.isKeyEqual(id, batch, batchIndex)) {
        return id;
      }
    }
    keys.copyKey(batch, batchIndex);
    slots[slot] = ((long) hash << 32) | keys.size();
    if (keys.size() * 2 > slots.length) {
      growSlots();
    }
    return keys.size() - 1;
  }

  private void growSlots() {
    memory.addBytes((long) Long.BYTES * slots.length);
    long[] grown = new long[slots.length * 2];
    int mask = grown.length - 1;
    for (long entry : slots) {
      if (entry != 0) {
        int slot = (int) (entry >>> 32) & mask;
        while (grown[slot] != 0) {
          slot = (slot + 1) & mask;
        }
        grown[slot] = entry;
      }
    }
    slots = grown;
  }
}
