package dev.baton.kafka.repair;

import org.jspecify.annotations.Nullable;

/**
 * The valid part of one copy of a log.
 *
 * @param topicId null if the copy names no topic
 * @param lastEpoch the leader epoch of the record before {@code endOffset}, or -1
 * @param snapshot the file name of the metadata log's latest snapshot
 * @param problem why the copy is not intact, or empty
 */
public record LogState(
    Integrity integrity,
    @Nullable String topicId,
    long startOffset,
    long endOffset,
    int lastEpoch,
    @Nullable String snapshot,
    String problem) {
  /** What is known about records that the copy once had. */
  public enum Integrity {
    /** Nothing indicates a loss. */
    INTACT,
    /** The tail is invalid, but only past the last checkpoint: it is either torn or damaged. */
    UNCERTAIN,
    /** Committed records are or may be missing. */
    DAMAGED
  }

  /**
   * As in Raft, the greater of two copies has all committed records of the other. A copy that is
   * trimmed to its end has no epoch, but that end is committed.
   */
  static int compareProgress(LogState first, LogState second) {
    boolean haveRecords =
        first.startOffset < first.endOffset && second.startOffset < second.endOffset;
    return haveRecords && first.lastEpoch != second.lastEpoch
        ? Integer.compare(first.lastEpoch, second.lastEpoch)
        : Long.compare(first.endOffset, second.endOffset);
  }

  static LogState ofEmpty(Integrity integrity, String problem) {
    return new LogState(integrity, null, 0, 0, -1, null, problem);
  }

  LogState withDamage(String damage) {
    return withProblem(Integrity.DAMAGED, damage);
  }

  LogState withProblem(Integrity newIntegrity, String newProblem) {
    return new LogState(
        newIntegrity, topicId, startOffset, endOffset, lastEpoch, snapshot, newProblem);
  }

  /** Kafka would discard a log of another topic, and continue with an empty one. */
  LogState requireTopic(String expectedId) {
    return expectedId.equals(topicId) || endOffset == 0
        ? this
        : ofEmpty(Integrity.DAMAGED, "partition.metadata does not name topic ID " + expectedId);
  }

  boolean hasDamage() {
    return integrity == Integrity.DAMAGED;
  }
}
