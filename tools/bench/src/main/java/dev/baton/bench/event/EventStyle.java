package dev.baton.bench.event;

/** How much the events of one service differ from each other. */
public enum EventStyle {
  /** Every event has the same fields in the same order, and is on time. */
  FIXED,
  /** Several span kinds, optional fields, log text, stack traces, nested values and late events. */
  VARIED,
  /** {@link #VARIED}, with about 250 of 1,500 fields, new names and changing types. */
  WIDE;

  /** Returns the mean size of an event as a multiple of 1.5 KB. */
  public int getSizeFactor() {
    return this == WIDE ? 5 : 1;
  }
}
