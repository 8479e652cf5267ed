package dev.baton.query.grouping;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.baton.scan.MemoryMeter;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.SecureRandom;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Group keys, stored end to end with no object for each. A key is a parent, which is an ID of the
 * previous level, and a typed value.
 */
final class KeyList {
  /** The seed is secret, so that no stored values can be chosen to collide. */
  private static final Hasher64 HASHER = Hashing.komihash5_0(new SecureRandom().nextLong());

  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int TYPE_OFFSET = Integer.BYTES;
  private static final int VALUE_OFFSET = TYPE_OFFSET + 1;

  private final MemoryMeter memory;
  private byte[] bytes = new byte[64];
  private int[] offsets = new int[8];
  private int size;

  KeyList(MemoryMeter memory) {
    this.memory = memory;
  }

  int size() {
    return size;
  }

  int byteCount() {
    return offsets[size];
  }

  void clear() {
    size = 0;
  }

  int getParent(int index) {
    return (int) INT_VIEW.get(bytes, offsets[index]);
  }

  @Nullable Object getValue(int index) {
    int start = offsets[index] + VALUE_OFFSET;
    return KeyType.fromCode(bytes[offsets[index] + TYPE_OFFSET])
        .decodeValue(bytes, start, offsets[index + 1] - start);
  }

  @Nullable Object viewValue(int index) {
    int start = offsets[index] + VALUE_OFFSET;
    return KeyType.fromCode(bytes[offsets[index] + TYPE_OFFSET])
        .viewValue(bytes, start, offsets[index + 1] - start);
  }

  int hashKey(int index) {
    return HASHER.hashBytesToInt(bytes, offsets[index], getLength(index));
  }

  boolean isKeyEqual(int index, KeyList other, int otherIndex) {
    return Arrays.equals(
        bytes,
        offsets[index],
        offsets[index + 1],
        other.bytes,
        other.offsets[otherIndex],
        other.offsets[otherIndex + 1]);
  }

  void addKey(int parent, byte typeCode, byte[] value, int offset, int length) {
    int start = allocateKey(VALUE_OFFSET + length);
    INT_VIEW.set(bytes, start, parent);
    bytes[start + TYPE_OFFSET] = typeCode;
    System.arraycopy(value, offset, bytes, start + VALUE_OFFSET, length);
  }

  void copyKey(KeyList source, int index) {
    int start = allocateKey(source.getLength(index));
    System.arraycopy(source.bytes, source.offsets[index], bytes, start, source.getLength(index));
  }

  /** Writes each key as its parent, and a byte string of its type and value. */
  void writeKeys(CodedOutputStream output) throws IOException {
    output.writeUInt32NoTag(size);
    for (int index = 0; index < size; index++) {
      output.writeUInt32NoTag(getParent(index));
      output.writeUInt32NoTag(getLength(index) - TYPE_OFFSET);
      output.write(bytes, offsets[index] + TYPE_OFFSET, getLength(index) - TYPE_OFFSET);
    }
  }

  /** Reads what {@link #writeKeys} wrote. */
  static KeyList readKeys(CodedInputStream input, MemoryMeter memory) throws IOException {
    KeyList keys = new KeyList(memory);
    for (int remainingCount = input.readUInt32(); remainingCount > 0; remainingCount--) {
      int parent = input.readUInt32();
      byte[] key = input.readByteArray();
      keys.addKey(parent, key[0], key, 1, key.length - 1);
    }
    return keys;
  }

  /** Queues the value at {@code index} in {@code target}, under another {@code parent}. */
  int queueKey(int index, int parent, KeyIndex target) {
    return target.queueKey(
        parent,
        bytes[offsets[index] + TYPE_OFFSET],
        bytes,
        offsets[index] + VALUE_OFFSET,
        getLength(index) - VALUE_OFFSET);
  }

  private int getLength(int index) {
    return offsets[index + 1] - offsets[index];
  }

  private int allocateKey(int length) {
    int start = offsets[size];
    if (start + length > bytes.length) {
      int capacity = start + Math.max(length, start / 2);
      memory.addBytes(capacity - bytes.length);
      bytes = Arrays.copyOf(bytes, capacity);
    }
    if (size + 1 == offsets.length) {
      memory.addBytes((long) Integer.BYTES * offsets.length);
      offsets = Arrays.copyOf(offsets, offsets.length * 2);
    }
    offsets[++size] = start + length;
    return start;
  }
}
