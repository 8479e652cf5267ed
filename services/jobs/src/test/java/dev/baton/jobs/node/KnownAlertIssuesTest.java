package dev.baton.jobs.node;

import static dev.baton.jobs.node.TestRules.formatCountTrigger;
import static dev.baton.jobs.node.TestRules.formatTrigger;
import static dev.baton.jobs.state.Notification.Status.FIRING;
import static dev.baton.jobs.state.Notification.Status.RESOLVED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.block.BlockBuilder;
import dev.baton.common.ExpectedFailure;
import dev.baton.common.UnavailableException;
import dev.baton.jobs.TestEvents.Request;
import dev.baton.jobs.state.Notification;
import dev.baton.log.Batch;
import dev.baton.log.BatchId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The README's known issues of alerts. */
class KnownAlertIssuesTest extends SingleRuleFixture {
  @Test
  @ExpectedFailure(bug = "K21", message = "notifications of the burst")
  void longOutageSkipsNoEvaluation() {
    putTrigger(formatCountTrigger(">", 0, 10));
    cluster.waitUntilActive("rule");
    stopNodes();
    sendTraffic(5);
    simulation.advanceTime(3_700_000);
    startNodes();
    simulation.advanceTime(30_000);

    assertThat(listNotifications())
        .as("notifications of the burst")
        .containsExactly(FIRING, RESOLVED);
  }

  @Test
  @ExpectedFailure(bug = "K21", message = "notifications of the last group")
  void everyGroupIsEvaluated() {
    putTrigger(formatTrigger("\"breakdowns\": [\"status\"]", ">", 1));
    cluster.waitUntilActive("rule");
    cluster.sendEvents(0, IntStream.rangeClosed(1_000, 2_000).mapToObj(Request::ofStatus).toList());
    sendTraffic(10, List.of(Request.ofStatus(2_000)));

    assertThat(listNotifications()).as("notifications of the last group").containsExactly(FIRING);
  }

  @Test
  @ExpectedFailure(bug = "K22", message = "requests in the order of their effect")
  void delayedRequestDoesNotFireAResolvedAlert() {
    List<Notification.Status> applied = new ArrayList<>();
    cluster.recipientReply =
        sent -> {
          long delayMs = cluster.received.size() == 1 ? 30_000 : 0;
          return CompletableFuture.runAsync(
              () -> applied.add(sent.status()), task -> simulation.schedule(delayMs, task));
        };
    putTrigger(formatCountTrigger(">", 0, 5).replace("webhook", "alertmanager"));
    sendTraffic(10);
    simulation.advanceTime(40_000);

    assertThat(applied).as("requests in the order of their effect").endsWith(RESOLVED);
  }

  @Test
  @ExpectedFailure(bug = "K57", message = "notifications of 20 incidents")
  void recipientGetsEveryNotificationAfterItsOutage() {
    cluster.recipientReply =
        _ -> CompletableFuture.failedFuture(new UnavailableException("status 503"));
    putTrigger(formatCountTrigger(">", 0, 1));
    cluster.waitUntilActive("rule");
    for (int index = 0; index < 20; index++) {
      cluster.sendEvents(0, 1, 200);
      simulation.advanceTime(5_000);
    }
    cluster.recipientReply = _ -> CompletableFuture.completedFuture(null);
    simulation.advanceTime(120_000);

    assertThat(listNotifications()).as("notifications of 20 incidents").hasSize(40);
  }

  @Test
  @ExpectedFailure(bug = "K20", message = "problem of a trigger on two units")
  void mixedUnitsAreReported() {
    putTrigger(
        formatTrigger("\"calculations\": [{\"op\": \"AVG\", \"column\": \"latency\"}]", ">", 100));
    cluster.waitUntilActive("rule");
    BlockBuilder builder = new BlockBuilder();
    builder.setDataset("api".getBytes(UTF_8), 0, 3);
    for (String unit : List.of("s", "ms")) {
      builder.beginRow();
      Map.of(
              "meta.signal_type",
              "metric",
              "metric.name",
              "latency",
              "metric.type",
              "gauge",
              "metric.unit",
              unit)
          .forEach((field, text) ->
              builder.putString(
                  builder.resolveField(field.getBytes(UTF_8)),
                  text.getBytes(UTF_8),
                  0,
                  text.length()));
      builder.putLong(builder.resolveField("latency".getBytes(UTF_8)), 1);
      builder.endRow();
    }
    cluster
        .log
        .appendBatch(
            0,
            new Batch(new BatchId(1, 1), SimulatedJobCluster.ENVIRONMENT_ID, 2, builder.build()),
            0)
        .join();
    simulation.advanceTime(10_000);

    assertThat(readStatus().eventCount()).isEqualTo(2);
    assertThat(readStatus().detail().problem())
        .as("problem of a trigger on two units")
        .contains("unit");
  }

  @Test
  @ExpectedFailure(bug = "opsfix-3", message = "notifications of the first window")
  void newTriggerOnALowMaximumWaitsForItsWindow() {
    putTrigger(
        formatTrigger("\"calculations\": [{\"op\": \"MAX\", \"column\": \"status\"}]", "<", 300));
    sendTraffic(10);
    sendTraffic(10, List.of(Request.ofStatus(500)));

    assertThat(listNotifications()).as("notifications of the first window").isEmpty();
  }
}
