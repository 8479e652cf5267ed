package dev.baton.testing.system;

import dev.baton.cli.local.LocalOptions;
import dev.baton.client.ClusterFile;
import dev.baton.testing.harness.CheckedLoad;
import dev.baton.testing.harness.NodeFaults;
import dev.baton.testing.harness.ProcessCluster;
import dev.baton.verify.api.Deadline;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * An ingest node that resumes after a whole switch still believes that it writes to the old log
 * cluster.
 */
class FrozenWriterIT {
  private static final String CONSUMER = "consumer";

  /** Longer than the probe interval, so that each of the writer's partitions gets a batch. */
  private static final Duration APPEND_HOLD_TIME = Duration.ofMillis(400);

  @RegisterExtension final ProcessCluster cluster = new ProcessCluster();

  @Test
  void orphansNothingWhetherItsOldSegmentIsSealedOrDeleted() throws Exception {
    cluster.startCluster(new LocalOptions());
    cluster.startConsumer(CONSUMER);
    CheckedLoad load = cluster.startLoad();
    NodeFaults nodes = cluster.nodes();

    List<String> firstWriter = freezeWriterWithAppendsInFlight("blue");
    cluster.admin().runSwitch("green");
    nodes.resumeNodes(firstWriter);
    nodes.waitUntilReady(firstWriter);
    load.waitForAnswers();

    List<String> secondWriter = freezeWriterWithAppendsInFlight("green");
    cluster.admin().runSwitch("blue");
    cluster.admin().retireLogCluster("green");
    nodes.killNodes(nodes.listLogCluster("green"));
    nodes.startNodes(nodes.listLogCluster("green"));
    // Without the controllers, the writer cannot learn the new routes before it appends.
    nodes.freezeNodes(nodes.listRole(ClusterFile.CONTROLLER));
    load.beginOutage();
    nodes.resumeNodes(secondWriter);
    Deadline.after(Duration.ofSeconds(3)).sleepUntilExpired();
    nodes.resumeNodes(nodes.listRole(ClusterFile.CONTROLLER));
    nodes.waitUntilReady(nodes.listAll());
    load.endOutage();
    load.waitForAnswers();

    load.assertPromises(cluster.getConsumerOutput(CONSUMER));
    nodes.assertRunning(nodes.listAll());
  }

  private List<String> freezeWriterWithAppendsInFlight(String logCluster) throws Exception {
    List<String> writer = List.of(cluster.admin().getPartition(0).required("writer").asText());
    NodeFaults nodes = cluster.nodes();
    nodes.freezeNodes(nodes.listLogCluster(logCluster));
    Deadline.after(APPEND_HOLD_TIME).sleepUntilExpired();
    nodes.freezeNodes(writer);
    nodes.resumeNodes(nodes.listLogCluster(logCluster));
    return writer;
  }
}
