package dev.baton.jobs.rule;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.baton.scan.Aggregate;
import dev.baton.scan.Calculation;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The mergeable result of one {@link Measurement} over some events. Not thread-safe. */
public final class PartialAggregate {
  private final @Nullable Aggregate aggregate;
  private long eventCount;
  private long goodCount;
  private long eventWeight;
  private long goodWeight;

  public PartialAggregate(Measurement measurement) {
    Calculation calculation = measurement.calculation();
    aggregate = calculation == null ? null : new Aggregate(calculation);
  }

  public long eventCount() {
    return eventCount;
  }

  public long goodCount() {
    return goodCount;
  }

  /** Returns the sum of the events' sample rates. */
  long eventWeight() {
    return eventWeight;
  }

  long badWeight() {
    return eventWeight - goodWeight;
  }

  /** Returns the value of a trigger's calculation, or null if no event has its column. */
  @Nullable Number getValue() {
    return aggregate == null ? Long.valueOf(eventWeight) : aggregate.getValue();
  }

  void addEvents(BlockScan scan) {
    eventCount += scan.countRows();
    eventWeight += scan.sumSampleRates();
    if (aggregate != null) {
      scan.addRowsTo(aggregate);
      aggregate.trimState();
    }
  }

  /** Marks added events as good. */
  void addGoodEvents(BlockScan scan) {
    goodCount += scan.countRows();
    goodWeight += scan.sumSampleRates();
  }

  public void merge(PartialAggregate other) {
    eventCount += other.eventCount;
    goodCount += other.goodCount;
    eventWeight += other.eventWeight;
    goodWeight += other.goodWeight;
    if (aggregate != null) {
      aggregate.merge(requireNonNull(other.aggregate));
      aggregate.trimState();
    }
  }

  /** Adds what {@link #writeTo} wrote for the same measurement. */
  public void mergeFrom(CodedInputStream input) throws IOException {
    eventCount += input.readInt64();
    goodCount += input.readInt64();
    eventWeight += input.readInt64();
    goodWeight += input.readInt64();
    byte[] aggregateState = input.readByteArray();
    if (aggregate != null) {
      aggregate.mergeBytes(aggregateState);
    }
  }

  /** Skips what {@link #writeTo} wrote for any measurement. */
  public static void skipTally(CodedInputStream input) throws IOException {
    for (int counterIndex = 0; counterIndex < 4; counterIndex++) {
      var _ = input.readInt64();
    }
    input.skipRawBytes(input.readUInt32());
  }

  public void writeTo(CodedOutputStream output) throws IOException {
    output.writeInt64NoTag(eventCount);
    output.writeInt64NoTag(goodCount);
    output.writeInt64NoTag(eventWeight);
    output.writeInt64NoTag(goodWeight);
    output.writeByteArrayNoTag(aggregate == null ? new byte[0] : aggregate.toBytes());
  }
}
