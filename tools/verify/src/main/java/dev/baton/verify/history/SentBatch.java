package dev.baton.verify.history;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a client knows of one batch after all its attempts.
 *
 * @param clockId identifies the process that measured the times; only its times are comparable
 * @param ackedNs when the first ack arrived; meaningless without {@code positions}
 * @param positions the position of each ack; empty if the batch was never acked
 */
public record SentBatch(
    long id,
    int eventCount,
    int clockId,
    long firstSentNs,
    long ackedNs,
    List<LogPosition> positions) {
  public boolean isAcked() {
    return !positions.isEmpty();
  }

  /** Returns a copy with one more ack, which arrived at {@code nowNs}. */
  public SentBatch withAck(LogPosition position, long nowNs) {
    return new SentBatch(
        id,
        eventCount,
        clockId,
        firstSentNs,
        isAcked() ? ackedNs : nowNs,
        List.copyOf(Stream.concat(positions.stream(), Stream.of(position)).distinct().toList()));
  }
}
