package dev.baton.bench.event;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;

/** Uniform random selection from lists. */
public final class Sampling {
  private Sampling() {}

  public static <T> T drawElement(List<T> elements, RandomGenerator random) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Draws without replacement. {@code count} is at most the size of {@code elements}. */
  static <T> List<T> drawDistinct(List<T> elements, int count, RandomGenerator random) {
    List<T> sample = new ArrayList<>(count);
    BitSet drawnIndexes = new BitSet(elements.size());
    while (sample.size() < count) {
      int index = random.nextInt(elements.size());
      if (!drawnIndexes.get(index)) {
        drawnIndexes.set(index);
        sample.add(elements.get(index));
      }
    }
    return sample;
  }
}
