package dev.baton.log;

/**
 * A batch as a reader sees it. Batches of one group commit share their position.
 *
 * @param appendTimeMs the writer's wall clock, which may be wrong
 * @param isDuplicate whether it is the resend of an abandoned batch that this process has read, or
 *     a {@link Batch#isReplacement}. Jobs and consumers skip it, and replicas store it
 */
public record LoggedBatch(
    Position position, long firstSequence, long appendTimeMs, Batch batch, boolean isDuplicate) {
  public LoggedBatch(Position position, long firstSequence, long appendTimeMs, Batch batch) {
    this(position, firstSequence, appendTimeMs, batch, batch.isReplacement());
  }

  public LoggedBatch markDuplicate() {
    return new LoggedBatch(position, firstSequence, appendTimeMs, batch, true);
  }
}
