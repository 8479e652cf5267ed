package dev.baton.ingest.decode;

/** The published limits of a request. {@code BlockBuilder} has those on rows and values. */
public final class Limits {
  public static final int MAX_REQUEST_BYTES = 64 << 20;
  public static final int MAX_EVENT_BYTES = 1 << 20;
  public static final int MAX_EVENT_FIELD_COUNT = 2_000;

  /** How many arrays or objects may enclose one another in a field's value. */
  public static final int MAX_NESTING_DEPTH = 64;

  /** The limit on a request's events, with shared attributes counted once for each event. */
  public static final long MAX_EXPANDED_BYTES = 1L << 30;

  private Limits() {}

  /** Rejects a value that no event can hold, before memory is spent on converting it. */
  public static void checkValueSize(int byteCount) {
    if (byteCount > MAX_EVENT_BYTES) {
      throw InvalidEventException.ofSize(
          "a value has %d bytes; the limit for an event is %d"
              .formatted(byteCount, MAX_EVENT_BYTES));
    }
  }

  /** Throws unless an array or object may begin inside {@code depth} others. */
  public static void checkNestingDepth(int depth) {
    if (depth >= MAX_NESTING_DEPTH) {
      throw new InvalidEventException(
          "a value has more than " + MAX_NESTING_DEPTH + " levels of nesting");
    }
  }
}
