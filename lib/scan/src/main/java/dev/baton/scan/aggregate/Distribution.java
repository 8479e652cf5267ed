package dev.baton.scan.aggregate;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.baton.scan.MemoryMeter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Weighted finite values: kept exactly up to {@link #MAX_EXACT_COUNT}, which also keeps the many
 * small groups of a high-cardinality breakdown small, and in a histogram with a relative error
 * under 1% above that. Results do not depend on the order of additions and merges.
 */
final class Distribution implements SampleLists.SampleConsumer {
  static final int EMPTY_BYTES = 80;
  private static final int MAX_EXACT_COUNT = 256;

  private record Sample(double value, long weight) {}

  private final MemoryMeter memory;

  /** Pairs of a value's bits and its weight. */
  private long[] samples = new long[2];

  private int sampleCount;
  private @Nullable LogHistogram histogram;
  private double minimum = Double.POSITIVE_INFINITY;
  private double maximum = Double.NEGATIVE_INFINITY;

  Distribution(MemoryMeter memory) {
    this.memory = memory;
  }

  @Override
  public void acceptSample(long bits, long weight) {
    addValue(Double.longBitsToDouble(bits), weight);
  }

  private void addValue(double value, long weight) {
    extendRange(value);
    if (histogram != null) {
      histogram.addValue(value, weight);
    } else {
      addSample(value, weight);
    }
  }

  /**
   * Returns the nearest-rank percentile: the least value at or below which lie {@code permille}
   * thousandths of the weight.
   */
  @Nullable Double getPercentile(int permille) {
    List<Sample> sorted = listSamples();
    long totalWeight = 0;
    for (Sample sample : sorted) {
      totalWeight += sample.weight();
    }
    long weight = 0;
    for (Sample sample : sorted) {
      weight += sample.weight();
      if (weight * 1000.0 >= (double) totalWeight * permille) {
        return Math.clamp(sample.value(), minimum, maximum);
      }
    }
    return null;
  }

  /** Returns whether {@link #trimHistogram} may have changed that percentile. */
  boolean isTrimmedAt(int permille) {
    if (histogram == null || !histogram.mayBeTrimmed()) {
      return false;
    }
    Double value = getPercentile(permille);
    return value != null && histogram.isTrimmedAt(value);
  }

  List<HeatmapBucket> getHeatmap() {
    List<HeatmapBucket> buckets = new ArrayList<>();
    for (Sample sample : listSamples()) {
      HeatmapBucket bucket = HeatmapBucket.ofValue(sample.value(), sample.weight());
      if (!buckets.isEmpty() && buckets.getLast().lower() == bucket.lower()) {
        bucket =
            HeatmapBucket.ofValue(sample.value(), buckets.removeLast().count() + bucket.count());
      }
      buckets.add(bucket);
    }
    return buckets;
  }

  void trimHistogram() {
    if (histogram != null) {
      histogram.trimPages();
    }
  }

  /** Returns each value, or the middle of its bin, as a bucket without width. */
  List<HeatmapBucket> listValues() {
    return listSamples().stream()
        .map(sample -> new HeatmapBucket(sample.value(), sample.value(), sample.weight()))
        .toList();
  }

  void writeState(CodedOutputStream output) throws IOException {
    if (histogram == null) {
      output.writeSInt64NoTag(sampleCount);
      for (int index = 0; index < sampleCount; index++) {
        output.writeDoubleNoTag(getSampleValue(index));
        output.writeUInt64NoTag(samples[2 * index + 1]);
      }
      return;
    }
    output.writeSInt64NoTag(-1);
    output.writeDoubleNoTag(minimum);
    output.writeDoubleNoTag(maximum);
    histogram.writeState(output);
  }

  /** Adds the rest of a state that begins with -1. */
  void mergeHistogram(CodedInputStream input) throws IOException {
    extendRange(input.readDouble());
    extendRange(input.readDouble());
    convertToHistogram().mergeState(input);
  }

  private double getSampleValue(int index) {
    return Double.longBitsToDouble(samples[2 * index]);
  }

  private void extendRange(double value) {
    if (value < minimum) {
      minimum = value;
    }
    if (value > maximum) {
      maximum = value;
    }
  }

  private void addSample(double value, long weight) {
    if (sampleCount == MAX_EXACT_COUNT) {
      convertToHistogram();
      addValue(value, weight);
      return;
    }
    if (2 * sampleCount == samples.length) {
      memory.addBytes((long) Long.BYTES * samples.length);
      samples = Arrays.copyOf(samples, samples.length * 2);
    }
    samples[2 * sampleCount] = Double.doubleToRawLongBits(value);
    samples[2 * sampleCount++ + 1] = weight;
  }

  private LogHistogram convertToHistogram() {
    if (histogram == null) {
      histogram = new LogHistogram(memory);
      for (int index = 0; index < sampleCount; index++) {
        addValue(getSampleValue(index), samples[2 * index + 1]);
      }
      memory.addBytes((long) -Long.BYTES * samples.length);
      samples = new long[0];
      sampleCount = 0;
    }
    return histogram;
  }

  private List<Sample> listSamples() {
    List<Sample> sorted = new ArrayList<>();
    for (int index = 0; index < sampleCount; index++) {
      sorted.add(new Sample(getSampleValue(index), samples[2 * index + 1]));
    }
    if (histogram != null) {
      histogram.forEachBin((value, weight) -> sorted.add(new Sample(value, weight)));
    }
    sorted.sort(Comparator.comparingDouble(Sample::value));
    return sorted;
  }
}
