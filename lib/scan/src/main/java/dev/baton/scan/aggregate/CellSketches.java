package dev.baton.scan.aggregate;

import dev.baton.scan.MemoryMeter;
import java.util.function.Function;

/** The samples of each cell: in {@link SampleLists} while they are few, and then in a sketch. */
final class CellSketches<T extends SampleLists.SampleConsumer> {
  static final int CELL_BYTES = CellObjects.CELL_BYTES + SampleLists.CELL_BYTES;

  private final CellObjects<T> sketches;
  private final SampleLists lists;

  CellSketches(
      T[] emptyArray, Function<MemoryMeter, T> factory, int emptySketchBytes, MemoryMeter memory) {
    sketches = new CellObjects<>(emptyArray, factory, emptySketchBytes, memory);
    lists = new SampleLists(memory);
  }

  void addSample(int cell, long bits, long weight) {
    T sketch = sketches.findObject(cell);
    if (sketch != null) {
      sketch.acceptSample(bits, weight);
    } else if (!lists.addSample(cell, bits, weight)) {
      getOrCreate(cell).acceptSample(bits, weight);
    }
  }

  /** Returns the cell's sketch, which then takes all its samples. */
  T getOrCreate(int cell) {
    T sketch = sketches.findObject(cell);
    return sketch != null ? sketch : copyList(cell, sketches.getOrCreate(cell));
  }

  /** Returns a sketch of the cell for reading, which may be temporary. */
  T readSketch(int cell) {
    T sketch = sketches.findObject(cell);
    return sketch != null ? sketch : copyList(cell, sketches.getOrEmpty(cell));
  }

  void resizeArrays(int length) {
    sketches.resizeArray(length);
    lists.resizeArrays(length);
  }

  private T copyList(int cell, T sketch) {
    lists.forEachSample(cell, sketch);
    return sketch;
  }
}
