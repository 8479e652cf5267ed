package dev.baton.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.baton.common.Conditions;
import dev.baton.common.CorruptDataException;
import dev.baton.common.FeatureGate;
import dev.baton.common.Versioned;
import dev.baton.log.InMemoryPartitionedLog;
import dev.baton.log.SequenceRange;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.Table;
import dev.baton.metadata.registry.ClusterSettings;
import dev.baton.metadata.registry.Environment;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.ClusterAccess;
import dev.baton.node.NodeContext;
import dev.baton.replica.file.EventFilter;
import dev.baton.replica.file.FileSet;
import dev.baton.replica.file.LocalDisk;
import dev.baton.replica.file.Manifest;
import dev.baton.replica.file.ShardFiles;
import dev.baton.replica.file.ShardStorage;
import dev.baton.replica.lifecycle.RecordedDecisions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs replicas on real threads and files. */
class ReplicaHostTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int ENVIRONMENT_COUNT = 3;
  private static final ClusterSettings SETTINGS = new ClusterSettings("test", 1, 0, "blue");

  private final TestCluster cluster = new TestCluster("test", 1);
  private final InMemoryPartitionedLog log = new InMemoryPartitionedLog();
  @TempDir Path directory;

  @Test
  void servesExactPrefixesWhileItFlushesMergesAndIsCopied() {
    cluster.placeReplicas(0, List.of("a", "b"));
    try (ReplicaHost first = startHost("a")) {
      appendAndTrim(first);
      try (ReplicaHost second = startHost("b")) {
        appendWhileReading(first);
        appendWhileReading(second);
      }
    }
    try (ReplicaHost restarted = startHost("b")) {
      appendWhileReading(restarted);
    }
  }

  @Test
  void flushesWhenTheWriterRequestsItAndReportsThat() {
    cluster.placeReplicas(0, List.of("a"));
    try (ReplicaHost host = startHost("a")) {
      appendAndTrim(host);
      TestEvents.appendEvents(log, 0, 1, 50);
      log.requestFlushes();

      // The timeout is below the interval of ordinary flushes.
      Conditions.waitUntil(
          "the replica reports a flush of all events",
          Duration.ofSeconds(40),
          () -> log.isFlushed(0));
    }
  }

  @Test
  void closingFlushesWhatWasAcked() throws IOException {
    cluster.placeReplicas(0, List.of("a"));
    try (ReplicaHost host = startHost("a")) {
      appendAndTrim(host);
      TestEvents.appendEvents(log, 0, 1, 50);
    }

    assertThat(ReplicaBackup.readManifests(directory.resolve("a")))
        .map(Manifest::checkpoint)
        .containsExactly(log.getEnd(0));
  }

  @Test
  void restoresABackupOfARunningReplicaWithoutShorteningALaterOne() throws IOException {
    cluster.placeReplicas(0, List.of("a"));
    Path backup = directory.resolve("backup");
    long backupEnd;
    try (ReplicaHost host = startHost("a")) {
      for (int round = 0; round < 2; round++) {
        appendAndTrim(host);
        updateBackup(backup);
      }
      backupEnd = log.getEnd(0).sequence();
      appendAndTrim(host);
    }
    ReplicaBackup.restorePartition(backup, SETTINGS, 0, directory.resolve("a"));
    try (ReplicaHost host = startHost("a")) {
      appendAndTrim(host);
    }

    cluster.disconnectNode("a");
    cluster.placeReplicas(0, List.of("b"));
    ReplicaBackup.restorePartition(backup, SETTINGS, 0, directory.resolve("b"));
    ReplicaBackup.permitGap(directory.resolve("b"), 0);
    try (ReplicaHost host = startHost("b")) {
      host.awaitPosition(0, log.getEnd(0).position(), TIMEOUT.toMillis()).join();
      try (ShardSnapshot snapshot = host.acquireSnapshot(0)) {
        assertThat(TestEvents.readEvents(snapshot, 1))
            .isEqualTo(TestEvents.listLoggedEvents(log, 0, 1, backupEnd));
        assertThat(snapshot.findHistory(1))
            .contains(
                new History(0, List.of(new SequenceRange(backupEnd, log.getEnd(0).sequence()))));
      }
    }
  }

  @Test
  void updateOfABackupErasesDeletedEvents() throws IOException {
    cluster.placeReplicas(0, List.of("a"));
    Path backup = directory.resolve("backup");
    try (ReplicaHost host = startHost("a")) {
      appendAndTrim(host);
      updateBackup(backup);
      cluster.deleteEvents(1, null, Long.MAX_VALUE);
      updateBackup(backup);
    }

    ShardFiles shard =
        new ShardFiles(new ShardStorage(new LocalDisk(backup), "test", FeatureGate.ALL_ENABLED), 0);
    shard.loadFiles();
    try (FileSet files = shard.acquireFiles()) {
      assertThat(files.measureBytes(_ -> EventFilter.ALL)).containsOnlyKeys(2, 3);
    } finally {
      shard.closeFiles();
    }
  }

  @Test
  void restoresABackupWhoseManifestIsDamaged() throws IOException {
    cluster.placeReplicas(0, List.of("a"));
    Path backup = directory.resolve("backup");
    try (ReplicaHost host = startHost("a")) {
      appendAndTrim(host);
      updateBackup(backup);
    }
    cluster.disconnectNode("a");
    cluster.placeReplicas(0, List.of("b"));
    Files.write(backup.resolve("0/manifest"), new byte[100]);

    assertThatThrownBy(
            () -> ReplicaBackup.restorePartition(backup, SETTINGS, 0, directory.resolve("b")))
        .isInstanceOf(CorruptDataException.class);

    try (ReplicaHost host = startHost("b")) {
      appendWhileReading(host);
    }
  }

  @Test
  void backupWaitsUntilTheCopiedReplicaHasFlushed() throws IOException {
    cluster.placeReplicas(0, List.of("a"));
    Path backup = directory.resolve("backup");
    try (ReplicaHost host = startHost("a")) {
      appendAndTrim(host);
      long flushedEnd = log.getEnd(0).sequence();
      assertThat(updateBackup(backup, flushedEnd + 50, Duration.ZERO)).isEqualTo(flushedEnd);
      TestEvents.appendEvents(log, 0, 1, 50);

      assertThat(updateBackup(backup, flushedEnd + 50, TIMEOUT.multipliedBy(2)))
          .isEqualTo(flushedEnd + 50);
    }
  }

  @Test
  void restoredEnvironmentRegainsThePartitionsThatHaveItsEvents() throws IOException {
    cluster.placeReplicas(0, List.of("a"));
    try (ReplicaHost host = startHost("a")) {
      appendAndTrim(host);
    }
    NodeContext node = cluster.connectNode("a", directory.resolve("a"));
    MetadataStore metadata = node.cluster().metadata();
    for (int id : List.of(1, ENVIRONMENT_COUNT + 1)) {
      Environment narrow = new Environment(id, "narrow-" + id, List.of(5), List.of());
      metadata.updateEntry(Tables.ENVIRONMENTS, Table.formatKey(id), _ -> narrow).join();
    }
    ReplicaBackup.permitGap(node.dataDirectory(), 0);

    RestoredPartitions.includeInEnvironments(node);

    assertThat(metadata.readTable(Tables.ENVIRONMENTS).join().values())
        .map(Versioned::value)
        .extracting(
            Environment::id, Environment::partitions, value -> value.resolveMap().writePartitions())
        .containsExactlyInAnyOrder(
            tuple(1, List.of(0, 5), List.of(5)),
            tuple(ENVIRONMENT_COUNT + 1, List.of(5), List.of(5)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nodeThatMissedTheRestoreAddsItsPartitionsToEnvironments(boolean hasManifest)
      throws IOException {
    cluster.placeReplicas(0, List.of("a"));
    try (ReplicaHost host = startHost("a")) {
      appendAndTrim(host);
    }
    if (!hasManifest) {
      Files.delete(directory.resolve("a/replicas/0/manifest"));
    }
    NodeContext node = cluster.connectNode("a", directory.resolve("a"));
    MetadataStore metadata = node.cluster().metadata();
    long restartTimeMs = Long.MAX_VALUE / 2;
    ClusterSettings restored =
        SETTINGS.withLogRestart(new ClusterSettings.LastLogRestart(restartTimeMs, false), "blue");

    metadata.updateEntry(Tables.SETTINGS, Tables.SINGLETON_KEY, _ -> restored).join();
    metadata
        .updateEntry(
            Tables.ENVIRONMENTS, "1", _ -> new Environment(1, "narrow", List.of(5), List.of()))
        .join();

    RestoredPartitions.includeInEnvironments(node);

    assertThat(metadata.readEntry(Tables.ENVIRONMENTS, 1).join().orElseThrow().value().partitions())
        .containsExactly(0, 5);
  }

  private void updateBackup(Path backup) throws IOException {
    updateBackup(backup, 0, Duration.ZERO);
  }

  private long updateBackup(Path backup, long endSequence, Duration timeout) throws IOException {
    ClusterAccess access = cluster.connectNode("client", directory).cluster();
    return ReplicaBackup.copyPartition(
        access, new RecordedDecisions(access), 0, endSequence, timeout.toMillis(), backup);
  }

  private void appendAndTrim(ReplicaHost host) {
    appendWhileReading(host);
    Conditions.waitUntil(
        "the replica has published its progress",
        TIMEOUT,
        () -> cluster.findProgress("a", 0).orElseThrow().checkpoint().equals(log.getEnd(0)));
    cluster.trimLog(0);
  }

  private ReplicaHost startHost(String name) {
    return ReplicaHost.start(
        cluster.connectNode(name, directory.resolve(name)),
        cluster.restrictToRetained(log),
        new ReplicaSettings(0, 0),
        Map.of());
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
