package dev.baton.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.log.Checkpoint;
import dev.baton.log.Position;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeHealthTest {
  @Test
  void nodeIsUnreadyOnlyWithoutBothControllersAndProgress() {
    assertThat(listProblems(false, 5_000, 5_000)).singleElement().asString().contains("cut off");
    assertThat(listProblems(false, 5_000, 100)).isEmpty();
    assertThat(listProblems(true, 5_000, 5_000)).isEmpty();
  }

  @Test
  void nodeWithoutPartitionsStaysReadyDuringAnElectionWhileOtherZonesAnswer() {
    NodeHealth health = new NodeHealth();
    health.addIsolationCheck(() -> false);
    health.addLatencySource(() -> 5);
    assertThat(health.getStatus().problems()).isEmpty();

    health.addLatencySource(() -> 5_000);
    assertThat(health.getStatus().problems()).singleElement().asString().contains("cut off");
  }

  private static List<String> listProblems(
      boolean isMetadataConnected, long stalenessMs, long ackLatencyMs) {
    NodeHealth health = new NodeHealth();
    health.addIsolationCheck(() -> isMetadataConnected);
    Position position = new Position(1, 0);
    Checkpoint checkpoint = new Checkpoint(position, 0, 0);
    health.addPartitionSource(() ->
        List.of(
            new PartitionStatus.Reading(0, "replica:query-1", checkpoint, stalenessMs),
            new PartitionStatus.Writing(1, checkpoint, position, ackLatencyMs)));
    return health.getStatus().problems();
  }
}
