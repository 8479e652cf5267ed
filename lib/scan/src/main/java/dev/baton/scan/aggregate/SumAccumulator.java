package dev.baton.scan.aggregate;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.baton.scan.CalculationOperator;
import dev.baton.scan.ColumnValues;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * SUM and AVG. Integers are summed exactly, and a term that would overflow 64 bits is added as a
 * double.
 */
final class SumAccumulator extends NumberAccumulator {
  private long[] totalWeights = new long[0];
  private long[] integerSums = new long[0];
  private double[] realSums = new double[0];

  SumAccumulator(String field) {
    super(field);
  }

  @Override
  void addLongs(ColumnValues values, int[] cells, long[] weights) {
    int[] positions = values.positions();
    long[] longs = values.longs();
    for (int i = 0; i < values.size(); i++) {
      int cell = cells[positions[i]];
      long weight = weights[positions[i]];
      long product = longs[i] * weight;
      totalWeights[cell] += weight;
      if (Math.multiplyHigh(longs[i], weight) == product >> 63) {
        addInteger(cell, product);
      } else {
        realSums[cell] += (double) longs[i] * (double) weight;
      }
    }
  }

  @Override
  void addDoubles(ColumnValues values, int[] cells, long[] weights) {
    int[] positions = values.positions();
    double[] doubles = values.doubles();
    for (int i = 0; i < values.size(); i++) {
      if (Double.isFinite(doubles[i])) {
        int position = positions[i];
        totalWeights[cells[position]] += weights[position];
        realSums[cells[position]] += doubles[i] * (double) weights[position];
      }
    }
  }

  void addNumber(int cell, Number value) {
    totalWeights[cell]++;
    if (value instanceof Long integer) {
      addInteger(cell, integer);
    } else {
      realSums[cell] += value.doubleValue();
    }
  }

  @Override
  void writeState(int cell, CodedOutputStream output) throws IOException {
    output.writeUInt64NoTag(totalWeights[cell]);
    output.writeSInt64NoTag(integerSums[cell]);
    // As a varint, the zero of an integer field takes one byte.
    output.writeUInt64NoTag(Double.doubleToLongBits(realSums[cell]));
  }

  @Override
  void mergeState(int cell, CodedInputStream input) throws IOException {
    totalWeights[cell] += input.readUInt64();
    addInteger(cell, input.readSInt64());
    realSums[cell] += Double.longBitsToDouble(input.readUInt64());
  }

  @Override
  @Nullable Object getResult(int cell, CalculationOperator op) {
    if (totalWeights[cell] == 0) {
      return null;
    }
    if (op == CalculationOperator.SUM && realSums[cell] == 0) {
      return integerSums[cell];
    }
    double sum = (double) integerSums[cell] + realSums[cell];
    return op == CalculationOperator.SUM ? sum : sum / (double) totalWeights[cell];
  }

  @Override
  int getCellBytes() {
    return 24;
  }

  @Override
  void resizeArrays(int length) {
    totalWeights = Arrays.copyOf(totalWeights, length);
    integerSums = Arrays.copyOf(integerSums, length);
    realSums = Arrays.copyOf(realSums, length);
  }

  private void addInteger(int cell, long term) {
    long sum = integerSums[cell] + term;
    if (((integerSums[cell] ^ sum) & (term ^ sum)) < 0) {
      realSums[cell] += (double) term;
    } else {
      integerSums[cell] = sum;
    }
  }
}
