package dev.baton.testing.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.cli.local.LocalOptions;
import dev.baton.client.ClusterFile;
import dev.baton.common.Conditions;
import dev.baton.testing.harness.CheckedLoad;
import dev.baton.testing.harness.NodeFaults;
import dev.baton.testing.harness.ProcessCluster;
import dev.baton.verify.api.Deadline;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Changes of writer, planned and unplanned, and the loss of all controllers, under checked load.
 */
class WriterIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  /** Longer than the freshness bound, so that answers prove that replicas still read. */
  private static final Duration CONTROLLER_OUTAGE = Duration.ofSeconds(12);

  @RegisterExtension final ProcessCluster cluster = new ProcessCluster();
  private NodeFaults nodes;
  private CheckedLoad load;

  @BeforeEach
  void startCluster() throws Exception {
    cluster.startCluster(new LocalOptions());
    nodes = cluster.nodes();
    load = cluster.startLoad();
  }

  @Test
  void writerFrozenAcrossSwitchAndRestartOfOldLogOrphansNothing() throws Exception {
    List<String> frozen = List.of("ingest-1");
    load.waitForAcks();
    waitUntilWriting("ingest-1");
    nodes.freezeNodes(frozen);
    cluster.admin().runSwitch("green");
    assertThat(listPartitionFields("writer")).doesNotContain("ingest-1");
    cluster.admin().retireLogCluster("blue");
    nodes.killNodes(nodes.listLogCluster("blue"));
    nodes.startNodes(nodes.listLogCluster("blue"));

    nodes.resumeNodes(frozen);
    waitUntilWriting("ingest-1");
    load.waitForAcks();

    assertThat(listPartitionFields("log_cluster")).containsOnly("green");
    load.assertPromises();
    nodes.assertRunning(nodes.listAll());
  }

  @Test
  void joinAndRollingRestartMoveWritersByHandoff() throws Exception {
    cluster.local().startCluster(new LocalOptions().setIngestNodeCount(4));
    waitUntilWriting("ingest-4");
    for (String name : List.of("ingest-1", "ingest-2", "ingest-3")) {
      nodes.stopNodes(List.of(name));
      nodes.startNodes(List.of(name));
    }
    waitUntilWriting("ingest-3");
    load.waitForAcks();

    CheckedLoad.Result result = load.assertPromises();
    cluster.assertTimeBound("no refusal", () -> assertThat(result.countRefusals()).isZero());
  }

  @Test
  void ingestAndQueriesContinueWithoutControllers() throws Exception {
    List<String> controllers = nodes.listRole(ClusterFile.CONTROLLER);
    load.waitForAcks();
    nodes.killNodes(controllers);
    Deadline.after(CONTROLLER_OUTAGE).sleepUntilExpired();
    load.waitForAcks();
    load.waitForAnswers();

    load.beginOutage();
    nodes.killNodes(List.of("ingest-2"));
    nodes.startNodes(controllers);
    load.waitForAcks();
    load.waitForAnswers();
    load.endOutage();

    assertThat(listPartitionFields("writer")).doesNotContain("ingest-2");
    load.assertPromises();
  }

  private void waitUntilWriting(String name) {
    Conditions.waitUntil(
        name + " writes a partition", TIMEOUT, () -> listPartitionFields("writer").contains(name));
  }

  private List<String> listPartitionFields(String field) {
    return cluster.admin().get("/admin/partitions").findValuesAsText(field);
  }
}
