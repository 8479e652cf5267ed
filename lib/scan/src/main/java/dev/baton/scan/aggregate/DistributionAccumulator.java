package dev.baton.scan.aggregate;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.baton.scan.CalculationOperator;
import dev.baton.scan.ColumnValues;
import dev.baton.scan.MemoryMeter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The percentiles and HEATMAP. */
class DistributionAccumulator extends NumberAccumulator {
  private final CellSketches<Distribution> distributions;

  DistributionAccumulator(String field, MemoryMeter memory) {
    super(field);
    distributions =
        new CellSketches<>(
            new Distribution[0], Distribution::new, Distribution.EMPTY_BYTES, memory);
  }

  final Distribution getDistribution(int cell) {
    return distributions.readSketch(cell);
  }

  @Override
  void addLongs(ColumnValues values, int[] cells, long[] weights) {
    int[] positions = values.positions();
    long[] longs = values.longs();
    for (int i = 0; i < values.size(); i++) {
      addValue(cells[positions[i]], (double) longs[i], weights[positions[i]]);
    }
  }

  @Override
  void addDoubles(ColumnValues values, int[] cells, long[] weights) {
    int[] positions = values.positions();
    double[] doubles = values.doubles();
    for (int i = 0; i < values.size(); i++) {
      if (Double.isFinite(doubles[i])) {
        addValue(cells[positions[i]], doubles[i], weights[positions[i]]);
      }
    }
  }

  @Override
  void writeState(int cell, CodedOutputStream output) throws IOException {
    getDistribution(cell).writeState(output);
  }

  @Override
  void mergeState(int cell, CodedInputStream input) throws IOException {
    long count = input.readSInt64();
    for (long index = 0; index < count; index++) {
      addValue(cell, input.readDouble(), input.readUInt64());
    }
    if (count < 0) {
      distributions.getOrCreate(cell).mergeHistogram(input);
    }
  }

  @Override
  @Nullable Object getResult(int cell, CalculationOperator op) {
    Distribution distribution = getDistribution(cell);
    return op == CalculationOperator.HEATMAP
        ? distribution.getHeatmap()
        : distribution.getPercentile(op.permille());
  }

  @Override
  void trimState(int cell) {
    getDistribution(cell).trimHistogram();
  }

  @Override
  int getCellBytes() {
    return CellSketches.CELL_BYTES;
  }

  @Override
  void resizeArrays(int length) {
    distributions.resizeArrays(length);
  }

  private void addValue(int cell, double value, long weight) {
    distributions.addSample(cell, Double.doubleToRawLongBits(value), weight);
  }
}
