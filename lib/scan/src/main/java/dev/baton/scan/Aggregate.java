package dev.baton.scan;

import dev.baton.block.Block;
import dev.baton.common.CorruptDataException;
import dev.baton.scan.aggregate.Accumulator;
import dev.baton.scan.aggregate.StateEncoding;
import org.jspecify.annotations.Nullable;

/** The mergeable state of one calculation, weighted by sample rate. Not thread-safe. */
public final class Aggregate {
  private static final byte VERSION = 1;

  private final Calculation calculation;
  private final Accumulator accumulator;

  public Aggregate(Calculation calculation) {
    this.calculation = calculation;
    this.accumulator = Accumulator.create(calculation);
    accumulator.reserveCells(1);
  }

  public void addRows(Block block, RowSelection rows) {
    if (rows.size() > 0) {
      accumulator.addRows(block, rows, rows.clearCells(), rows.readSampleRates(block));
    }
  }

  /** Adds the state of {@code other}, which has the same calculation. */
  public void merge(Aggregate other) {
    mergeBytes(other.toBytes());
  }

  /** Limits {@link #toBytes} to about 16 KiB, at the cost of percentiles of extreme magnitude. */
  public void trimState() {
    accumulator.trimState(0);
  }

  /** Returns a version byte and the state. The record that stores it supplies the checksum. */
  public byte[] toBytes() {
    return StateEncoding.encodeState(output -> {
      output.write(VERSION);
      accumulator.writeState(0, output);
    });
  }

  /** Adds what {@link #toBytes} returned for the same calculation. */
  public void mergeBytes(byte[] bytes) {
    StateEncoding.decodeState(
        bytes,
        input -> {
          byte version = input.readRawByte();
          if (version != VERSION) {
            throw new CorruptDataException(
                "the state of %s has version %d; this release reads version %d"
                    .formatted(calculation, version, VERSION));
          }
          accumulator.mergeState(0, input);
        });
  }

  /** Returns the result, or null if no value was added or the calculation is a heatmap. */
  public @Nullable Number getValue() {
    return accumulator.getResult(0, calculation.op()) instanceof Number number ? number : null;
  }
}
