package dev.baton.testing.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.cli.local.LocalOptions;
import dev.baton.client.ClusterFile;
import dev.baton.testing.harness.CheckedLoad;
import dev.baton.testing.harness.ContinuousSwitch;
import dev.baton.testing.harness.NodeFaults;
import dev.baton.testing.harness.ProcessCluster;
import dev.baton.verify.api.Deadline;
import dev.baton.verify.history.TestEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Faults that leave a node with only its disk, or with the wrong disk, in the middle of a switch.
 */
class DiskFaultIT {
  private static final String LATE_CONSUMER = "late-consumer";
  private static final long LOG_RETENTION_SECONDS = 3600;

  /** Enough for a restarted node to win an election or to serve a read that it should not. */
  private static final Duration EXPOSURE_TIME = Duration.ofSeconds(6);

  @RegisterExtension final ProcessCluster cluster = new ProcessCluster();
  private NodeFaults nodes;
  private CheckedLoad load;
  private ContinuousSwitch switches;

  @BeforeEach
  void startCluster() throws Exception {
    cluster.startCluster(new LocalOptions().setLogRetentionSeconds(LOG_RETENTION_SECONDS));
    nodes = cluster.nodes();
    load = cluster.startLoad();
    switches = new ContinuousSwitch(cluster.admin());
  }

  @Test
  void survivesControllersWithEmptyAndOldDisksAndKillOfAllNodes() throws Exception {
    snapshotRunningNode("controller-1");
    switches.waitUntilMidSwitch();

    // Only controllers 1 and 2 store this environment. Then 1
    // forgets it, and could form a majority with 3.
    nodes.killNodes(List.of("controller-3"));
    TestEnvironment environment = cluster.admin().createEnvironment("stored-twice", List.of(0));
    switches.waitUntilMidSwitch();
    load.beginOutage();
    nodes.killNodes(List.of("controller-1", "controller-2"));
    nodes.restoreDisk("controller-1");
    nodes.launchNodes(List.of("controller-1", "controller-3"));
    Deadline.after(EXPOSURE_TIME).sleepUntilExpired();
    restartAllAndEndOutage();

    for (String name : nodes.listRole(ClusterFile.CONTROLLER)) {
      replaceWithEmptyDisks(List.of(name));
    }

    switches.waitUntilMidSwitch();
    load.beginOutage();
    nodes.killNodes(nodes.listAll());
    restartAllAndEndOutage();

    assertThat(cluster.admin().get("/admin/environments").findValuesAsText("name"))
        .contains(environment.name());
    assertPromisesAndCompleteLog();
  }

  @Test
  void survivesLogServersWithEmptyAndOldDisks() throws Exception {
    for (String name : listLogServers(1)) {
      snapshotRunningNode(name);
    }
    switches.waitUntilMidSwitch();

    // Only servers 1 and 2 store these events. Then 1 forgets them, and the writers' successors
    // could fence with 1 and 3.
    nodes.killNodes(listLogServers(3));
    load.waitForAcks();
    load.beginOutage();
    nodes.killNodes(
        Stream.of(listLogServers(1), listLogServers(2), List.of("ingest-1"))
            .flatMap(List::stream)
            .toList());
    for (String name : listLogServers(1)) {
      nodes.restoreDisk(name);
    }
    nodes.launchNodes(listLogServers(1));
    nodes.launchNodes(listLogServers(3));
    Deadline.after(EXPOSURE_TIME).sleepUntilExpired();
    restartAllAndEndOutage();

    // No original copy is left after this, so each server must have
    // regained its copies before it was ready.
    for (int number = 1; number <= 3; number++) {
      replaceWithEmptyDisks(listLogServers(number));
    }
    assertPromisesAndCompleteLog();
  }

  private void snapshotRunningNode(String name) throws Exception {
    nodes.freezeNodes(List.of(name));
    nodes.snapshotDisk(name);
    nodes.resumeNodes(List.of(name));
  }

  private void replaceWithEmptyDisks(List<String> names) throws Exception {
    switches.waitUntilMidSwitch();
    nodes.killNodes(names);
    nodes.wipeDisks(names);
    nodes.startNodes(names);
  }

  private void restartAllAndEndOutage() throws Exception {
    nodes.startNodes(nodes.listAll());
    load.endOutage();
    load.waitForAcks();
  }

  /**
   * A consumer that starts only now gets every event from the log itself, not from the replicas.
   */
  private void assertPromisesAndCompleteLog() throws IOException {
    cluster.startConsumer(LATE_CONSUMER);
    switches.completeSwitch();
    load.assertPromises(cluster.getConsumerOutput(LATE_CONSUMER));
    nodes.assertRunning(nodes.listAll());
  }

  private static List<String> listLogServers(int number) {
    return List.of("blue-" + number, "green-" + number);
  }
}
