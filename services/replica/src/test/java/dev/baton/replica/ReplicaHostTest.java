package dev.baton.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.Conditions;
import dev.baton.log.InMemoryPartitionedLog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs replicas on real threads and files. */
class ReplicaHostTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int ENVIRONMENT_COUNT = 3;

  private final TestCluster cluster = new TestCluster("test", 1);
  private final InMemoryPartitionedLog log = new InMemoryPartitionedLog();
  @TempDir Path directory;

  @Test
  void servesExactPrefixesWhileItFlushesMergesAndIsCopied() {
    cluster.placeReplicas(0, List.of("a", "b"));
    try (ReplicaHost first = startHost("a")) {
      appendWhileReading(first);
      Conditions.waitUntil(
          "the replica has published its progress",
          TIMEOUT,
          () -> cluster.findProgress("a", 0).orElseThrow().checkpoint().equals(log.getEnd(0)));
      cluster.trimLog(0);
      try (ReplicaHost second = startHost("b")) {
        appendWhileReading(first);
        appendWhileReading(second);
      }
    }
    try (ReplicaHost restarted = startHost("b")) {
      appendWhileReading(restarted);
    }
  }

  private ReplicaHost startHost(String name) {
    return ReplicaHost.start(
        cluster.connectNode(name, directory.resolve(name)),
        cluster.restrictToRetained(log),
        new ReplicaSettings(0, 0));
  }

  /** Each new epoch causes a flush, which then races with the snapshots. */
  private void appendWhileReading(ReplicaHost host) {
    for (int batch = 0; batch < 60; batch++) {
      TestEvents.appendEvents(
          log, 0, 1 + batch % ENVIRONMENT_COUNT, batch % 20 == 0 ? 5_000 : batch + 1);
      log.startEpoch(0);
      host.awaitPosition(0, log.getEnd(0).position(), TIMEOUT.toMillis()).join();
      for (int environmentId = 1; environmentId <= ENVIRONMENT_COUNT; environmentId++) {
        try (ShardSnapshot snapshot = host.acquireSnapshot(0)) {
          assertThat(snapshot.checkpoint()).isEqualTo(log.getEnd(0));
          assertThat(TestEvents.readEvents(snapshot, environmentId))
              .isEqualTo(TestEvents.listLoggedEvents(log, 0, environmentId, Long.MAX_VALUE));
        }
      }
    }
  }
}
