package dev.baton.log;

/**
 * A prefix of a partition, from whose end a reader resumes.
 *
 * @param position the prefix has exactly the records below this position
 * @param sequence the number of events in the prefix
 * @param checksum the running checksum of the batches in the prefix
 */
public record Checkpoint(Position position, long sequence, long checksum) {
  /** The empty prefix. */
  public static final Checkpoint START = new Checkpoint(new Position(1, 0), 0, 0);

  /** Returns this prefix with {@code batch}, which the record at {@code recordPosition} holds. */
  public Checkpoint withBatch(Position recordPosition, Batch batch) {
    return new Checkpoint(
        new Position(recordPosition.epoch(), recordPosition.offset() + 1),
        sequence + batch.eventCount(),
        RunningChecksum.extendChecksum(checksum, batch));
  }
}
