package dev.baton.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.cli.local.LocalOptions;
import dev.baton.client.ApiClient;
import dev.baton.client.ClusterFile;
import dev.baton.testing.harness.ProcessCluster;
import dev.baton.verify.api.Deadline;
import dev.baton.verify.api.TaskGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Runs seeded administrative operations and faults at the same time, while tenants send and query.
 * No event may disappear unless a deletion or a limit covers it. After each round, the consumers
 * and the trimming of the log must resume, and the cluster must be healthy. The system properties
 * {@code operations.seed}, {@code operations.rounds} and {@code operations.green} (an engine) vary
 * it.
 */
class RandomOperationsIT {
  static final Duration TIMEOUT = Duration.ofMinutes(4);

  private static final Duration ROUND_DURATION = Duration.ofSeconds(100);
  private static final String TRIGGER_PATH = "/1/triggers/" + Tenant.KEPT_DATASET;
  private static final String STOPPED_CONSUMER = "stopped";
  private static final int SMALL_BATCH_COUNT = 1500;

  /** More than a batch takes in a row group, and less than in the flush at an epoch's end. */
  private static final int MAX_BYTES_PER_BATCH = 130;

  @RegisterExtension final ProcessCluster cluster = new ProcessCluster();
  private Consumers consumers;
  private Operator operator;
  private Faults faults;

  @Test
  void losesNoEventThatNoDecisionCovers() throws Exception {
    startCluster(1);
    String triggerId = createTrigger();

    for (int round = 0; round < Integer.getInteger("operations.rounds", 1); round++) {
      cluster.logStep("round " + round);
      runRound();
      consumers.startAll();
      operator.moveAllPartitions();
      operator.tenants.forEach(Tenant::assertComplete);
      consumers.assertComplete(operator.tenants);
      assertTriggerCount(triggerId);
      assertLogIsTrimmed(round);
      cluster.admin().waitUntilHealthy();
      cluster.nodes().assertRunning(cluster.nodes().listAll());
    }
    assertBackupIsComplete();
  }

  /** The stopped consumer needs every record of the round, whichever writer confirmed it. */
  @Test
  void losesNoEventToASizeLimitThatItFitsOrToAnErasedLogCluster() throws Exception {
    startCluster(2);
    consumers.registerStopped(STOPPED_CONSUMER);
    Tenant limited = operator.createLimitedTenant(SMALL_BATCH_COUNT * MAX_BYTES_PER_BATCH);
    runRound();
    consumers.startAll();

    IntStream.range(0, SMALL_BATCH_COUNT).parallel().forEach(_ -> limited.sendBatch());
    operator.moveAllPartitions();
    List<Tenant> tenants = Stream.concat(operator.tenants.stream(), Stream.of(limited)).toList();
    tenants.forEach(Tenant::sendBatch);
    String erasedName = faults.eraseActiveLogCluster();
    tenants.forEach(Tenant::sendBatch);
    cluster.admin().retireLogCluster(erasedName);

    consumers.startConsumer(STOPPED_CONSUMER);
    consumers.assertComplete(tenants);
    tenants.forEach(Tenant::assertComplete);
  }

  private void startCluster(long defaultSeed) throws Exception {
    cluster.startCluster(
        new LocalOptions()
            .setPartitionCount(Operator.PARTITION_COUNT)
            .setEngine("green", System.getProperty("operations.green", "bookkeeper"))
            .setLogRetentionSeconds(5));
    SplittableRandom random = new SplittableRandom(Long.getLong("operations.seed", defaultSeed));
    consumers = new Consumers(cluster);
    consumers.startAll();
    operator = new Operator(cluster, consumers, random.split());
    faults = new Faults(cluster, random.split());
  }

  private void runRound() throws IOException, InterruptedException {
    AtomicBoolean isOver = new AtomicBoolean();
    try (TaskGroup tasks = new TaskGroup()) {
      for (int index = 0; index < Operator.TENANT_COUNT; index++) {
        int tenantIndex = index;
        repeatUntil(isOver, tasks, 200, () -> operator.tenants.get(tenantIndex).sendBatch());
        repeatUntil(isOver, tasks, 500, () -> operator.tenants.get(tenantIndex).checkAnyNode());
      }
      repeatUntil(isOver, tasks, 1000, operator::runOperation);
      Deadline end = Deadline.after(ROUND_DURATION);
      while (!end.isExpired()) {
        faults.injectFault();
        tasks.awaitIdle(Deadline.after(Duration.ofSeconds(2)));
      }
      isOver.set(true);
      Deadline idle = Deadline.after(TIMEOUT.multipliedBy(2));
      tasks.awaitIdle(idle);
      assertThat(idle.isExpired()).as("a task has not ended").isFalse();
    }
  }

  private interface Step {
    void runStep() throws IOException, InterruptedException;
  }

  /** Unlike {@link TaskGroup#repeatTask}, it never ends in the middle of a request. */
  private static void repeatUntil(AtomicBoolean isOver, TaskGroup tasks, int pauseMs, Step step) {
    tasks.startTask(() -> {
      try {
        while (!isOver.get()) {
          step.runStep();
          Thread.sleep(pauseMs);
        }
      } catch (IOException | InterruptedException e) {
        throw new IllegalStateException(e);
      }
    });
  }

  private String createTrigger() {
    Map<String, Object> trigger =
        Map.of(
            "name", "count",
            "query", Map.of("calculations", List.of(Map.of("op", "COUNT")), "time_range", 60),
            "threshold", Map.of("op", ">", "value", 1),
            "frequency", 5,
            "recipients", List.of());
    String id =
        Deadline.after(TIMEOUT)
            .retryCall(() -> connectFirstTenant().post(TRIGGER_PATH, trigger))
            .required("id")
            .asText();
    assertThat(
            Deadline.after(TIMEOUT)
                .pollUntil(
                    () -> connectFirstTenant().get(TRIGGER_PATH + "/" + id).path("state").asText(),
                    "no_data"::equals))
        .as("the state of the trigger once it counts")
        .isEqualTo("no_data");
    return id;
  }

  private void assertTriggerCount(String id) {
    long expectedCount =
        TenantModel.BATCH_SIZE
            * operator.tenants.getFirst().model.listBatches().stream()
                .filter(batch -> batch.dataset.equals(Tenant.KEPT_DATASET))
                .count();
    assertThat(
            Deadline.after(TIMEOUT)
                .<Long>pollUntil(
                    () ->
                        connectFirstTenant()
                            .get(TRIGGER_PATH + "/" + id)
                            .path("matched_count")
                            .asLong(),
                    count -> count >= expectedCount))
        .as("the trigger's matched_count")
        .isEqualTo(expectedCount);
  }

  /** Every event is in an ended segment by now, and every consumer has committed it. */
  private void assertLogIsTrimmed(int round) throws IOException {
    Deadline deadline = Deadline.after(TIMEOUT);
    for (int attempt = 0; ; attempt++) {
      Deadline.after(Duration.ofSeconds(10)).sleepUntilExpired();
      int eventCount = consumers.countRetainedEvents("probe-%d-%d".formatted(round, attempt));
      if (eventCount == 0) {
        return;
      }
      assertThat(deadline.isExpired()).as("the log retains %d events", eventCount).isFalse();
    }
  }

  private void assertBackupIsComplete() throws IOException, InterruptedException {
    ProcessCluster.CommandResult backup = operator.takeBackup();
    assertThat(backup.exitCode()).as(backup.output()).isZero();
    consumers.killAll();
    cluster.local().stopCluster();
    cluster.nodes().wipeDisks(cluster.nodes().listAll());
    ProcessCluster.CommandResult restore =
        cluster.runCommand(
            "restore",
            "--dir=" + cluster.getDirectory(),
            "--from=" + operator.getBackupPath(),
            "--discard-log");
    assertThat(restore.exitCode()).as(restore.output()).isZero();
    cluster.startCluster(new LocalOptions());
    operator.tenants.forEach(Tenant::assertComplete);
  }

  private ApiClient connectFirstTenant() {
    return cluster
        .client()
        .connectRole(ClusterFile.QUERY, operator.tenants.getFirst().environment.queryKey());
  }
}
