package dev.baton.log;

/**
 * The sequences of one partition from {@code firstSequence} up to, not including, {@code
 * endSequence}.
 */
public record SequenceRange(long firstSequence, long endSequence) {
  public boolean isEmpty() {
    return endSequence <= firstSequence;
  }

  @Override
  public String toString() {
    return firstSequence + " to " + (endSequence - 1);
  }
}
