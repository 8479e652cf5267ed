package dev.baton.testing.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.cli.local.LocalOptions;
import dev.baton.client.ApiClient;
import dev.baton.client.ClusterFile;
import dev.baton.controller.restore.MetadataRestore;
import dev.baton.log.route.Route;
import dev.baton.metadata.client.MetadataCopy;
import dev.baton.metadata.client.MetadataImage;
import dev.baton.metadata.registry.Tables;
import dev.baton.testing.harness.NodeFaults;
import dev.baton.testing.harness.ProcessCluster;
import dev.baton.verify.api.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Restores that keep the log, when some copies of the metadata are stale or lost. */
class StaleRestoreIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @RegisterExtension final ProcessCluster cluster = new ProcessCluster();

  private int sentCount;

  @Test
  void logServersRefuseAStaleCopyAndTheNextRestoreFindsTheCurrentOne() throws Exception {
    cluster.startCluster(new LocalOptions().setPartitionCount(1).setQueryNodeCount(4));
    NodeFaults nodes = cluster.nodes();
    List<String> controllers = nodes.listRole(ClusterFile.CONTROLLER);
    IngestTenant tenant = new IngestTenant(cluster, "shop", 1);
    sendEvent(tenant);
    waitForCopy("query-1", image -> hasAllRoutesOn(image, "blue"));
    nodes.killNodes(List.of("query-1"));
    cluster.admin().runSwitch("green");
    sendEvent(tenant);

    // It is the second query node of its zone.
    waitForCopy("query-4", image -> hasAllRoutesOn(image, "green"));
    cluster.local().stopCluster();
    nodes.wipeDisks(controllers);

    runCommand("restore", "--lost=query-2,query-3,query-4");
    nodes.launchNodes(Stream.concat(controllers.stream(), Stream.of("query-1")).toList());
    nodes.waitForProblem("controller-1", "to confirm that the metadata describes the whole log");
    nodes.launchNodes(nodes.listRole(ClusterFile.LOG));
    nodes.waitForProblem("controller-1", "the restored metadata lacks routes");
    nodes.waitForProblem("query-1", "the restore has not finished");
    waitForCopy("query-1", image -> MetadataRestore.readPrefix(image).restoreTimeMs() > 0);
    cluster.local().stopCluster();

    runCommand("restore");
    nodes.startNodes(nodes.listAll());
    assertAllEvents(tenant);

    // Only the controllers have the metadata now.
    String backup = cluster.getDirectory().resolve("backup").toString();
    runCommand("backup", "--output=" + backup);
    sendEvent(tenant);
    cluster.local().stopCluster();
    nodes.wipeDisks(nodes.listRole(ClusterFile.QUERY));
    runCommand("restore", "--from=" + backup);
    nodes.startNodes(nodes.listAll());
    assertAllEvents(tenant);
  }

  private void runCommand(String... arguments) throws IOException, InterruptedException {
    ProcessCluster.CommandResult result =
        cluster.runCommand(
            Stream.concat(Stream.of(arguments), Stream.of("--dir=" + cluster.getDirectory()))
                .toArray(String[]::new));
    assertThat(result.exitCode()).as(result.output()).isZero();
  }

  private void sendEvent(IngestTenant tenant) {
    List<?> batch =
        List.of(
            Map.of(
                "time",
                Instant.now().with(ChronoField.NANO_OF_SECOND, 1).toString(),
                "data",
                Map.of("number", sentCount++)));
    ApiClient ingest = cluster.client().connectRole(ClusterFile.INGEST, tenant.key());
    Deadline.after(TIMEOUT).retryCall(() -> ingest.postIdempotent("/1/batch/numbered", batch));
  }

  private void assertAllEvents(IngestTenant tenant) {
    sendEvent(tenant);
    assertThat(tenant.listEvents())
        .map(event -> event.requiredAt("/data/number").asInt())
        .containsExactlyElementsOf(IntStream.range(0, sentCount).boxed().toList());
  }

  private static boolean hasAllRoutesOn(MetadataImage image, String logCluster) {
    Collection<Route> routes = image.readTable(Tables.ROUTES).values();
    return !routes.isEmpty()
        && routes.stream()
            .allMatch(route -> route.currentSegment().logCluster().equals(logCluster));
  }

  private void waitForCopy(String name, Predicate<MetadataImage> condition) throws IOException {
    Deadline deadline = Deadline.after(TIMEOUT);
    while (!condition.test(MetadataCopy.readStoredImage(cluster.nodes().getDataDirectory(name)))) {
      assertThat(deadline.isExpired())
          .as("%s lacks the expected copy of the metadata", name)
          .isFalse();
      Deadline.after(Duration.ofMillis(50)).sleepUntilExpired();
    }
  }
}
