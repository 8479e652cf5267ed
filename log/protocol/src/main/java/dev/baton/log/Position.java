package dev.baton.log;

/** A record's address in a partition. Epochs start at 1; offsets increase but may have gaps. */
public record Position(int epoch, long offset) implements Comparable<Position> {
  @Override
  public int compareTo(Position other) {
    return epoch != other.epoch
        ? Integer.compare(epoch, other.epoch)
        : Long.compare(offset, other.offset);
  }

  @Override
  public String toString() {
    return epoch + ":" + offset;
  }
}
