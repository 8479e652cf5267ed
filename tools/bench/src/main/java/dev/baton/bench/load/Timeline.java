package dev.baton.bench.load;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;

/**
 * A latency histogram, precise to 1%, for each second of a run. Ranges of seconds exclude their
 * end. Thread-safe.
 */
public final class Timeline {
  private static final int SIGNIFICANT_DIGITS = 2;
  private static final int WINDOW_SECONDS = 10;

  private final NavigableMap<Integer, Histogram> histograms = new TreeMap<>();

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Timeline decodeHistograms(Map<Integer, byte[]> encoded) throws DataFormatException {
    Timeline timeline = new Timeline();
    for (Map.Entry<Integer, byte[]> entry : encoded.entrySet()) {
      timeline
          .getHistogram(entry.getKey())
          .add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(entry.getValue()), 0));
    }
    return timeline;
  }

  public static Timeline mergeAll(List<Timeline> timelines) {
    Timeline merged = new Timeline();
    timelines.forEach(timeline ->
        timeline.histograms.forEach(
            (second, histogram) -> merged.getHistogram(second).add(histogram)));
    return merged;
  }

  /**
   * Both times count from the start of the run. The sample belongs to the second in which it
   * started.
   */
  public synchronized void addSample(long startNs, long endNs) {
    getHistogram((int) Math.floorDiv(startNs, 1_000_000_000))
        .recordValue(Math.max(0, endNs - startNs) / 1000);
  }

  public synchronized double getPercentileMs(double percentile, int fromSecond, int toSecond) {
    Histogram sum = new Histogram(SIGNIFICANT_DIGITS);
    histograms.subMap(fromSecond, toSecond).values().forEach(sum::add);
    return sum.getValueAtPercentile(percentile) / 1000.0;
  }

  /** Returns the highest p99 of any 10 consecutive seconds of the range. */
  public double getWorstWindowP99Ms(int fromSecond, int toSecond) {
    return IntStream.rangeClosed(fromSecond, Math.max(fromSecond, toSecond - WINDOW_SECONDS))
        .mapToDouble(
            start -> getPercentileMs(99, start, Math.min(toSecond, start + WINDOW_SECONDS)))
        .max()
        .orElseThrow();
  }

  @JsonValue
  synchronized Map<Integer, byte[]> encodeHistograms() {
    Map<Integer, byte[]> encoded = new TreeMap<>();
    histograms.forEach((second, histogram) -> {
      ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
      int length = histogram.encodeIntoCompressedByteBuffer(buffer);
      encoded.put(second, Arrays.copyOf(buffer.array(), length));
    });
    return encoded;
  }

  private Histogram getHistogram(int second) {
    return histograms.computeIfAbsent(second, _ -> new PackedHistogram(SIGNIFICANT_DIGITS));
  }
}
