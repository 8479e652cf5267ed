package dev.baton.controller.placement;

import dev.baton.metadata.Table;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The relative cost of each data partition: 1 for its fixed work, and more for its events. It is
 * stored, so that a new leader plans as the old one did.
 */
record PartitionWeights(List<Integer> weights) {
  /** By the name of the period over which the events were counted. */
  static final Table<PartitionWeights> TABLE =
      new Table<>("partition-weights", PartitionWeights.class, 0);

  static final PartitionWeights UNIFORM = new PartitionWeights(List.of());

  /** A lower rate costs less than a partition's fixed work. */
  private static final double MIN_EVENTS_PER_SECOND_PER_UNIT = 1_000;

  private static final double UNITS_PER_MEAN_RATE = 8;

  int getWeight(int partition) {
    return partition < weights.size() ? weights.get(partition) : 1;
  }

  boolean hasMeasuredLoad() {
    return weights.stream().anyMatch(weight -> weight > 1);
  }

  /** Returns the weights for new rates. One that would change by at most a quarter stays. */
  PartitionWeights adjustTo(List<Double> eventsPerSecond) {
    double meanRate = eventsPerSecond.stream().mapToDouble(rate -> rate).average().orElse(0);
    double unit = Math.max(MIN_EVENTS_PER_SECOND_PER_UNIT, meanRate / UNITS_PER_MEAN_RATE);
    PartitionWeights adjusted =
        new PartitionWeights(
            IntStream.range(0, eventsPerSecond.size())
                .mapToObj(partition -> {
                  int previous = getWeight(partition);
                  int measured = 1 + (int) (eventsPerSecond.get(partition) / unit);
                  return 4 * Math.abs(measured - previous) > previous ? measured : previous;
                })
                .toList());
    return adjusted.hasMeasuredLoad() ? adjusted : UNIFORM;
  }
}
