package dev.baton.scan.aggregate;

import dev.baton.scan.MemoryMeter;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One object for each cell, created on demand. */
final class CellObjects<T> {
  static final int CELL_BYTES = Integer.BYTES;

  private final Function<MemoryMeter, T> factory;
  private final int emptyObjectBytes;
  private final MemoryMeter memory;
  private @Nullable T[] objects;

  CellObjects(
      T[] emptyArray, Function<MemoryMeter, T> factory, int emptyObjectBytes, MemoryMeter memory) {
    this.objects = emptyArray;
    this.factory = factory;
    this.emptyObjectBytes = emptyObjectBytes;
    this.memory = memory;
  }

  @Nullable T findObject(int cell) {
    return objects[cell];
  }

  T getOrCreate(int cell) {
    T object = objects[cell];
    if (object == null) {
      memory.addBytes(emptyObjectBytes);
      object = factory.apply(memory);
      objects[cell] = object;
    }
    return object;
  }

  /** Returns the cell's object for reading, or an empty one that is not retained. */
  T getOrEmpty(int cell) {
    T object = objects[cell];
    return object == null ? factory.apply(_ -> {}) : object;
  }

  void resizeArray(int length) {
    objects = Arrays.copyOf(objects, length);
  }
}
