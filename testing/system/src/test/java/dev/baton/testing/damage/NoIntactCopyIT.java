package dev.baton.testing.damage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.testing.harness.ProcessCluster;
import dev.baton.verify.api.Deadline;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Destroys every copy of each role's data. With {@code damage.scenarios}, in each matching way. */
class NoIntactCopyIT {
  /** By group, the kinds of files that hold its data. */
  private static final Map<String, String> DATA_KINDS =
      Map.of(
          "blue",
          ".*\\.journal",
          "green",
          "kafka/baton-.*\\.log",
          "query",
          "replicas/.*\\.data",
          "controller",
          ".*/(log|snapshot)\\.\\*");

  /** By group, how a report names the missing data. */
  private static final Map<String, String> REPORTS =
      Map.of(
          "blue", "\\d+-\\d+\\.journal|segment \\d+-\\d+|ledger \\d+",
          "green", "baton-green-\\S+-1\\b.*offset",
          "query", "partition \\d.*(\\.data|sequence|offset)",
          "controller", "metadata/version-2.*(log|snapshot)");

  /** Enough for a takeover that would discard the missing events. */
  private static final Duration EXPOSURE_TIME = Duration.ofSeconds(8);

  @RegisterExtension final ProcessCluster processes = new ProcessCluster();

  private DamagedCluster cluster;

  /** An fsync error destroys nothing that was acked, and a replica's data files never change. */
  static Stream<Damage> listDamage() {
    String scenarios = System.getProperty("damage.scenarios", "FLIPPED_BIT.*");
    return Stream.of(Damage.values())
        .filter(damage -> damage != Damage.FSYNC_ERROR && damage != Damage.OLD_COPY)
        .filter(damage -> new Scenario(damage, true, true).toString().matches(scenarios));
  }

  @ParameterizedTest
  @MethodSource("listDamage")
  void nodesNameWhatIsMissingAndGiveNoWrongAnswer(Damage damage) throws Exception {
    cluster = new DamagedCluster(processes);
    cluster.getHistory().sendEvents();
    assertLossIsReported(damage, List.of("blue", "green"));
    assertLossIsReported(damage, List.of("query"));
    assertLossIsReported(damage, List.of("controller"));
  }

  private void assertLossIsReported(Damage damage, List<String> groups) throws Exception {
    cluster.stopNodes(true);
    for (String group : groups) {
      for (String node : cluster.listGroup(group)) {
        List<StoredFile> files =
            cluster.listFiles(node).stream()
                .filter(file -> file.getKind().matches(DATA_KINDS.get(group)))
                .toList();
        assertThat(files).as("the data files of %s", node).isNotEmpty();
        for (StoredFile file : files) {
          damage.damageContent(file, cluster.getFaults());
        }
      }
    }
    cluster.launchNodes(cluster.listNodesExcept(List.of()));
    groups.forEach(this::waitForReport);
    Deadline exposure = Deadline.after(groups.contains("blue") ? EXPOSURE_TIME : Duration.ZERO);
    do {
      cluster.listGroup("query").forEach(cluster.getHistory()::assertNoWrongAnswer);
      Deadline.after(Duration.ofMillis(200)).sleepUntilExpired();
    } while (!exposure.isExpired());
    groups.forEach(group -> processes.logStep(damage + ": " + waitForReport(group)));
  }

  private String waitForReport(String group) {
    Pattern expected = Pattern.compile(REPORTS.get(group));
    String reports =
        Deadline.after(DamagedCluster.TIMEOUT)
            .pollUntil(
                () -> cluster.listFaults(cluster.listGroup(group)).toString(),
                expected.asPredicate());
    assertThat(reports).containsPattern(expected);
    return reports;
  }
}
