package dev.baton.testing.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.cli.local.LocalOptions;
import dev.baton.client.ClusterFile;
import dev.baton.common.Conditions;
import dev.baton.testing.harness.CheckedLoad;
import dev.baton.testing.harness.ClusterAdmin;
import dev.baton.testing.harness.NodeFaults;
import dev.baton.testing.harness.ProcessCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Whole log clusters of both engines fail under load. */
class EvacuationIT {
  private static final String CONSUMER = "consumer";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @RegisterExtension final ProcessCluster cluster = new ProcessCluster();

  @Test
  void partitionsLeaveAFrozenTargetAndThenADestroyedSource() throws Exception {
    cluster.startCluster(
        new LocalOptions().setEngine("blue", "kafka").setEngine("green", "bookkeeper"));
    NodeFaults nodes = cluster.nodes();
    ClusterAdmin admin = cluster.admin();
    Process consumer = cluster.startConsumer(CONSUMER);
    CheckedLoad load = cluster.startLoad();

    String id = admin.startSlowSwitch("green");
    admin.waitForSwitch(
        id, "has moved 3 partitions", status -> status.required("moved_count").asInt() >= 3);
    nodes.freezeNodes(nodes.listLogCluster("green"));
    waitUntilAllOn("blue");
    admin.waitForState(id, "paused");
    load.waitForAnswers();
    nodes.resumeNodes(nodes.listLogCluster("green"));
    nodes.waitUntilReady(nodes.listLogCluster("green"));

    // The stopped consumer can get its records only from the copies, after all writers have
    // restarted.
    consumer.destroyForcibly().waitFor();
    load.waitForAnswers();
    assertThat(admin.getSwitch(id).required("state").asText()).isEqualTo("paused");
    admin.controlSwitch(id, "abort");
    nodes.killNodes(nodes.listLogCluster("blue"));
    waitUntilAllOn("green");
    admin.retireLogCluster("blue");

    load.beginOutage();
    List<String> restarted =
        Stream.of(ClusterFile.INGEST, ClusterFile.JOB)
            .flatMap(role -> nodes.listRole(role).stream())
            .toList();
    nodes.killNodes(restarted);
    nodes.startNodes(restarted);
    load.endOutage();
    cluster.startConsumer(CONSUMER);
    load.waitForAnswers();
    load.assertPromises(cluster.getConsumerOutput(CONSUMER));
  }

  private void waitUntilAllOn(String logCluster) {
    Conditions.waitUntil(
        "every partition is on " + logCluster,
        TIMEOUT,
        () ->
            cluster
                .admin()
                .get("/admin/partitions")
                .valueStream()
                .allMatch(
                    partition -> partition.required("log_cluster").asText().equals(logCluster)));
    cluster.logStep("every partition is on " + logCluster);
  }
}
