package dev.baton.jobs.rule;

import dev.baton.scan.Aggregate;
import dev.baton.scan.Calculation;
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

  /** Adds a tally of the same measurement. */
  public void addTally(Tally tally) {
    eventCount += tally.eventCount();
    goodCount += tally.goodCount();
    eventWeight += tally.eventWeight();
    goodWeight += tally.goodWeight();
    mergeAggregate(tally.aggregate());
  }

  /** Adds {@link Tally#aggregate()} without the tally's counters. */
  public void mergeAggregate(byte[] encoded) {
    if (aggregate != null && encoded.length > 0) {
      aggregate.mergeBytes(encoded);
    }
  }

  /** Encodes the result, within {@link Measurement#estimateSketchBytes()}. */
  public Tally toTally() {
    if (aggregate != null) {
      aggregate.trimState();
    }
    return new Tally(
        eventCount,
        goodCount,
        eventWeight,
        goodWeight,
        aggregate == null ? new byte[0] : aggregate.toBytes());
  }

  long estimateBytes() {
    return 64 + (aggregate == null ? 0 : Math.min(eventCount * 512, 16 << 10));
  }
}
