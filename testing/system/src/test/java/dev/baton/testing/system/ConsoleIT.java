package dev.baton.testing.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.cli.local.LocalOptions;
import dev.baton.client.ApiClient;
import dev.baton.client.ClusterFile;
import dev.baton.common.Conditions;
import dev.baton.testing.harness.Browser;
import dev.baton.testing.harness.ProcessCluster;
import dev.baton.verify.history.TestEnvironment;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The web console in a real browser, and the metrics behind the alert rules. */
class ConsoleIT {
  private static final String MARKUP = "<img class=injected src=x onerror=alert(1)>";
  private static final int PARTITION_COUNT = 8;

  @RegisterExtension static final ProcessCluster CLUSTER = new ProcessCluster();

  @BeforeAll
  static void startCluster() throws Exception {
    CLUSTER.startCluster(new LocalOptions().setPartitionCount(PARTITION_COUNT));
  }

  @Test
  void operatorRunsASwitchAndARollback() throws IOException {
    try (Browser browser = new Browser(getUrl("controller-2"))) {
      browser.typeText("#token", "wrong\n");
      browser.waitForText("#sign-in-error", "unknown token");
      browser.typeText("#token", CLUSTER.client().file().adminToken() + "\n");
      browser.waitForCount(".partition.color-0", PARTITION_COUNT);
      browser.clickElement("#preflight");
      browser.waitForText("#preflight-result", "green passed");
      browser.saveScreenshot("preflight");

      browser.typeText("#wave-interval", "600000");
      browser.clickAndConfirm("#start");
      browser.waitForCount(".partition.color-1", 1);
      browser.clickElement("#pause");
      browser.waitForText("#switch-state", "paused");
      browser.clickElement("#resume");
      browser.waitForText("#switch-state", "running");
      browser.clickAndConfirm("#abort");
      browser.waitForText("#switch-state", "aborted");
      rollBackSwitch(browser);

      browser.typeText("#wave-interval", "0");
      browser.clickElement("#target option[value=green]");
      browser.clickAndConfirm("#start");
      browser.waitForText("#switch-state", "completed");
      browser.waitForCount(".partition.color-1", PARTITION_COUNT);
      rollBackSwitch(browser);

      browser.waitForText("#audit-summary", " 0 pending, 0 mismatched");
      browser.clickElement("#audit-summary");
      browser.waitForText("#audit-handoffs", "→ green");
      browser.clickAndConfirm("#retire-cluster-green");
      browser.waitForText("#log-clusters", "retired");
      browser.saveScreenshot("retired");
      assertNoScriptError(browser);
    }
  }

  @Test
  void customerSeesMarkupInEventsAsText() throws IOException {
    TestEnvironment environment = CLUSTER.admin().createEnvironment("customer", List.of(0));
    CLUSTER
        .client()
        .connectRole(ClusterFile.INGEST, environment.ingestKey())
        .post(
            "/1/batch/" + ApiClient.encodeSegment(MARKUP),
            List.of(
                Map.of("data", Map.of(MARKUP, MARKUP, "id", 9_007_199_254_740_993L)),
                Map.of("data", Map.of(MARKUP, "plain", "id", 9_007_199_254_740_992L))));
    ApiClient query = CLUSTER.client().connectRole(ClusterFile.QUERY, environment.queryKey());
    query.post(
        "/1/slos/api",
        Map.of(
            "name",
            MARKUP,
            "good_filters",
            List.of(Map.of("column", "id", "op", "exists")),
            "target_per_million",
            999_000,
            "time_period_days",
            7));
    query.post(
        "/1/triggers/api",
        Map.of(
            "name",
            MARKUP,
            "query",
            Map.of("calculations", List.of(Map.of("op", "COUNT")), "time_range", 300),
            "threshold",
            Map.of("op", ">", "value", 5),
            "frequency",
            300));

    try (Browser browser = new Browser(getUrl("query-3") + "/#token=" + environment.queryKey())) {
      browser.waitForText("#freshness", "Complete as of");
      browser.waitForCount("#events details", 2);
      browser.typeText("#breakdowns", MARKUP + "\n");
      browser.waitForCount("#results tbody tr", 2);
      browser.clickElement("#add-filter");
      browser.typeText("#filters input[list]", "id");
      browser.typeText("#filters input[placeholder]", "9007199254740993\n");
      browser.waitForCount("#events details", 1);
      browser.clickElement("#events summary");
      browser.waitForText("#events table", "9007199254740993");
      for (String selector :
          List.of(
              "#dataset",
              "#results tbody",
              "#chart-legend",
              "#events table",
              "#triggers",
              "#slos")) {
        browser.waitForText(selector, MARKUP);
      }
      browser.saveScreenshot("customer");
      assertThat(browser.countElements(".injected")).isZero();
      assertNoScriptError(browser);
    }
  }

  @Test
  void alertRulesUseOnlyExposedMetrics() throws IOException {

    List<String> names =
        Pattern.compile("baton_\\w+")
            .matcher(Files.readString(Path.of("../../deploy/prometheus/alerts.yml")))
            .results()
            .map(MatchResult::group)
            .toList();
    assertThat(names).isNotEmpty();
    for (String name : names) {
      Conditions.waitUntil(
          "a controller exposes " + name,
          Duration.ofSeconds(30),
          () ->
              CLUSTER
                  .client()
                  .connectAdmin()
                  .get("/metrics")
                  .asText()
                  .lines()
                  .anyMatch(line -> line.matches(name + "[{ ].*")));
    }
  }

  @Test
  void metricsOfEveryNodePassPromtool() throws IOException, InterruptedException {
    for (ClusterFile.Node node : CLUSTER.client().file().nodes()) {
      Process promtool =
          new ProcessBuilder("promtool", "check", "metrics").redirectErrorStream(true).start();
      try (Writer input = promtool.outputWriter()) {
        input.write(
            CLUSTER
                .client()
                .connectUrl(getUrl(node.name()), CLUSTER.client().file().adminToken())
                .get("/metrics")
                .asText());
      }
      assertThat(promtool.inputReader().readAllAsString()).as(node.name()).isBlank();
      assertThat(promtool.waitFor()).isZero();
    }
  }

  private static void rollBackSwitch(Browser browser) {
    browser.clickAndConfirm("#rollback");
    browser.waitForText("#switch-state", "rolled back");
    browser.waitForCount(".partition.color-0", PARTITION_COUNT);
  }

  /** The browser also logs the refusals of the API, which the page displays. */
  private static void assertNoScriptError(Browser browser) {
    assertThat(browser.drainErrors()).allMatch(error -> error.matches(".* status of (401|503) .*"));
  }

  private static String getUrl(String node) {
    return CLUSTER.client().file().getNode(node).url();
  }
}
