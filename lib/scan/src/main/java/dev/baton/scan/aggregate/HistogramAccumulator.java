package dev.baton.scan.aggregate;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.baton.scan.CalculationOperator;
import dev.baton.scan.MemoryMeter;
import dev.baton.scan.metric.HistogramFormat;
import dev.baton.scan.metric.HistogramPoint;
import dev.baton.scan.metric.MetricField;
import java.io.IOException;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The percentiles and HEATMAP of histogram metrics, and of any ordinary values of the same name.
 */
final class HistogramAccumulator extends DistributionAccumulator {
  private final HistogramFormat format = new HistogramFormat();
  private final CellObjects<BucketCounts> histograms;

  HistogramAccumulator(String field, MemoryMeter memory) {
    super(field, memory);
    histograms =
        new CellObjects<>(new BucketCounts[0], BucketCounts::new, BucketCounts.EMPTY_BYTES, memory);
  }

  void addDeltaPoints(MetricField field, WeightedRows selected) {
    IntFunction<@Nullable HistogramPoint> points =
        format.readPoints(field, selected.block(), selected.rows());
    for (int position = 0; position < selected.rows().size(); position++) {
      HistogramPoint point = points.apply(position);
      if (point != null) {
        addPoint(selected.cells()[position], point, selected.weights()[position]);
      }
    }
  }

  void addPoint(int cell, HistogramPoint point, long weight) {
    if (!point.buckets().isEmpty()) {
      histograms.getOrCreate(cell).addPoint(point, weight);
    }
  }

  @Override
  void writeState(int cell, CodedOutputStream output) throws IOException {
    super.writeState(cell, output);
    output.writeByteArrayNoTag(format.encodePoint(histograms.getOrEmpty(cell).toPoint()));
  }

  @Override
  void mergeState(int cell, CodedInputStream input) throws IOException {
    super.mergeState(cell, input);
    addPoint(cell, format.decodePoint(input.readByteBuffer()), 1);
  }

  @Override
  @Nullable Object getResult(int cell, CalculationOperator op) {
    BucketCounts histogram = histograms.getOrEmpty(cell);
    if (histogram.isEmpty()) {
      return super.getResult(cell, op);
    }
    Distribution values = getDistribution(cell);
    return op == CalculationOperator.HEATMAP
        ? BucketCounts.joinOverlaps(histogram.listBuckets(values.getHeatmap()))
        : BucketCounts.interpolatePercentile(
            histogram.listBuckets(values.listValues()), op.permille());
  }

  @Override
  int getCellBytes() {
    return super.getCellBytes() + CellObjects.CELL_BYTES;
  }

  @Override
  void resizeArrays(int length) {
    super.resizeArrays(length);
    histograms.resizeArray(length);
  }
}
