package dev.baton.testing.damage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.testing.harness.ProcessCluster;
import dev.baton.verify.api.Deadline;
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
          "controller", "(log|snapshot)\\.\\p{XDigit}+|transaction");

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
    assertLossIsReported(damage, List.of("blue", "green", "query"));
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
    for (String group : groups) {
      Pattern expected = Pattern.compile(REPORTS.get(group));
      String reports =
          Deadline.after(DamagedCluster.TIMEOUT)
              .pollUntil(
                  () -> cluster.listFaults(cluster.listGroup(group)).toString(),
                  expected.asPredicate());
      processes.logStep(damage + ": " + reports);
      assertThat(reports).containsPattern(expected);
    }
    cluster.listGroup("query").parallelStream().forEach(cluster.getHistory()::assertNoWrongAnswer);
  }
}
