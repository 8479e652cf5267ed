package dev.baton.bench.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Index {@code i} has rank {@code i + 1} and weight {@code 1 / (rank + 1)^exponent}. */
final class ZipfDistribution {
  private final double[] cumulativeWeights;

  ZipfDistribution(int count, double exponent) {
    cumulativeWeights = new double[count];
    double sum = 0;
    for (int index = 0; index < count; index++) {
      // StrictMath gives every generator machine the same weights.
      sum += StrictMath.pow(index + 2, -exponent);
      cumulativeWeights[index] = sum;
    }
  }

  int drawIndex(RandomGenerator random) {
    int index = Arrays.binarySearch(cumulativeWeights, random.nextDouble(getTotalWeight()));
    return index >= 0 ? index : -index - 1;
  }

  double getShare(int index) {
    return (cumulativeWeights[index] - (index == 0 ? 0 : cumulativeWeights[index - 1]))
        / getTotalWeight();
  }

  private double getTotalWeight() {
    return cumulativeWeights[cumulativeWeights.length - 1];
  }
}
