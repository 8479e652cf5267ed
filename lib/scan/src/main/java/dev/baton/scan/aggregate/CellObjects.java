package dev.baton.scan.aggregate;

import java.util.Arrays;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One lazily created object for each cell. */
final class CellObjects<T> {
  private static final int SAMPLE_COUNT = 1024;

  private final Supplier<T> factory;
  private @Nullable T[] objects;

  CellObjects(T[] emptyArray, Supplier<T> factory) {
    this.objects = emptyArray;
    this.factory = factory;
  }

  T getOrCreate(int cell) {
    T object = objects[cell];
    if (object == null) {
      object = factory.get();
      objects[cell] = object;
    }
    return object;
  }

  void resizeArray(int length) {
    objects = Arrays.copyOf(objects, length);
  }

  /** Extrapolates from evenly spaced cells, because it runs after every row group. */
  long estimateBytes(ToLongFunction<T> objectBytes) {
    int stride = objects.length / SAMPLE_COUNT + 1;
    long sampledBytes = 0;
    for (int cell = stride / 2; cell < objects.length; cell += stride) {
      T object = objects[cell];
      sampledBytes += object == null ? 0 : objectBytes.applyAsLong(object);
    }
    return 4L * objects.length + sampledBytes * stride;
  }
}
