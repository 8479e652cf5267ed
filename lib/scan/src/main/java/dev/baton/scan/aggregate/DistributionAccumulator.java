package dev.baton.scan.aggregate;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.baton.scan.CalculationOperator;
import dev.baton.scan.ColumnValues;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The percentiles and HEATMAP. */
final class DistributionAccumulator extends NumberAccumulator {
  private final CellObjects<Distribution> distributions =
      new CellObjects<>(new Distribution[0], Distribution::new);

  DistributionAccumulator(String field) {
    super(field);
  }

  @Override
  void addLongs(ColumnValues values, int[] cells, long[] weights) {
    int[] positions = values.positions();
    long[] longs = values.longs();
    for (int i = 0; i < values.size(); i++) {
      distributions
          .getOrCreate(cells[positions[i]])
          .addValue((double) longs[i], weights[positions[i]]);
    }
  }

  @Override
  void addDoubles(ColumnValues values, int[] cells, long[] weights) {
    int[] positions = values.positions();
    double[] doubles = values.doubles();
    for (int i = 0; i < values.size(); i++) {
      if (Double.isFinite(doubles[i])) {
        distributions.getOrCreate(cells[positions[i]]).addValue(doubles[i], weights[positions[i]]);
      }
    }
  }

  @Override
  public void writeState(int cell, CodedOutputStream output) throws IOException {
    distributions.getOrCreate(cell).writeState(output);
  }

  @Override
  public void mergeState(int cell, CodedInputStream input) throws IOException {
    distributions.getOrCreate(cell).mergeState(input);
  }

  @Override
  public @Nullable Object getResult(int cell, CalculationOperator op) {
    Distribution distribution = distributions.getOrCreate(cell);
    return op == CalculationOperator.HEATMAP
        ? distribution.getHeatmap()
        : distribution.getPercentile(op.permille());
  }

  @Override
  public void trimState(int cell) {
    distributions.getOrCreate(cell).trimHistogram();
  }

  @Override
  public long estimateBytes() {
    return distributions.estimateBytes(Distribution::estimateBytes);
  }

  @Override
  void resizeArrays(int length) {
    distributions.resizeArray(length);
  }
}
