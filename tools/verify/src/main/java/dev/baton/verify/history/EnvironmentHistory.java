package dev.baton.verify.history;

import java.util.List;
import java.util.Optional;

/** Every batch that was sent to an environment, and the answers that its queries got. */
public record EnvironmentHistory(
    TestEnvironment environment, List<SentBatch> batches, List<QueryAnswer> answers) {
  public Optional<LogPosition> findLastAck(int partition) {
    return batches.stream()
        .flatMap(batch -> batch.positions().stream())
        .filter(position -> position.partition() == partition)
        .reduce(LogPosition::selectLater);
  }
}
