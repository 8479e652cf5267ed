package dev.baton.jobs.node;

import static dev.baton.jobs.node.SimulatedJobCluster.NODE_NAMES;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.common.Json;
import dev.baton.common.UnavailableException;
import dev.baton.jobs.TestEvents.Request;
import dev.baton.jobs.rule.TriggerSpec;
import dev.baton.jobs.state.Notification;
import dev.baton.jobs.state.RuleStatus;
import dev.baton.log.simulation.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A simulated cluster whose one rule has the ID "rule". */
abstract class SingleRuleFixture {
  static final int LARGE_INCIDENT_GROUP_COUNT = 10;
  static final String HEALTHY_TARGET = "http://healthy.test";

  final Simulation simulation = new Simulation(1);
  final SimulatedJobCluster cluster = new SimulatedJobCluster(simulation);

  /** Takes no virtual time, so that steady traffic stays steady. */
  void putTrigger(String json) {
    cluster.alignRevisionWithClock();
    cluster.putRule("rule", TriggerSpec.class, json);
  }

  /** Sends 10 events per second. */
  void sendTraffic(int secondCount) {
    sendTraffic(secondCount, Collections.nCopies(10, Request.ofStatus(200)));
  }

  void sendTraffic(int secondCount, List<Request> requestsPerSecond) {
    for (int second = 0; second < secondCount; second++) {
      cluster.sendEvents(0, requestsPerSecond);
      simulation.advanceTime(1_000);
    }
  }

  void stopNodes() {
    NODE_NAMES.forEach(name -> cluster.getProcess(name).crash());
  }

  void startNodes() {
    NODE_NAMES.forEach(cluster::restartNode);
  }

  RuleStatus readStatus() {
    return cluster.readStatus("job-1", "rule").orElseThrow();
  }

  List<Notification.Status> listNotifications() {
    return cluster.listNotifications("rule");
  }

  List<String> listWarningCodes() {
    JsonNode detail = Json.MAPPER.valueToTree(readStatus().detail());
    return detail.path("warnings").findValuesAsText("code");
  }

  /** Causes one incident, and returns Alertmanager's requests in the order of their effect. */
  List<Notification.Status> delayFirstRequest(long delayMs) {
    List<Notification.Status> applied = new ArrayList<>();
    cluster.recipientReply =
        sent ->
            CompletableFuture.runAsync(
                () -> applied.add(sent.status()),
                task -> simulation.schedule(cluster.received.size() == 1 ? delayMs : 0, task));
    putTrigger(TestRules.formatCountTrigger(">", 0, 5).replace("webhook", "alertmanager"));
    sendTraffic(10);
    return applied;
  }

  /** Returns the trigger, each of whose notifications takes 60 KB of the outbox. */
  String causeLargeIncidents(int incidentCount) {
    return causeLargeIncidents(incidentCount, TestRules.TARGET);
  }

  String causeLargeIncidents(int incidentCount, String... targets) {
    String trigger =
        TestRules.formatTrigger("\"time_range\": 1, \"breakdowns\": [\"status\"]", ">", 0)
            .replace("\"trigger\"", "\"" + "n".repeat(30_000) + "\"")
            .replace(
                TestRules.formatRecipients(TestRules.TARGET), TestRules.formatRecipients(targets));
    putTrigger(trigger);
    cluster.waitUntilActive("rule");
    sendLargeIncidents(incidentCount);
    return trigger;
  }

  void sendLargeIncidents(int incidentCount) {
    for (int index = 0; index < incidentCount; index++) {
      cluster.sendEvents(
          0, IntStream.range(0, LARGE_INCIDENT_GROUP_COUNT).mapToObj(Request::ofStatus).toList());
      simulation.advanceTime(5_000);
    }
  }

  /** Ignores repeats. */
  long countNotifications(String target) {
    return cluster.received.stream()
        .filter(sent -> sent.recipient().target().equals(target))
        .map(Notification::id)
        .distinct()
        .count();
  }

  void failRequestsExceptTo(String target) {
    cluster.recipientReply =
        sent ->
            sent.recipient().target().equals(target)
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(new UnavailableException("status 503"));
  }

  void failRequests(RuntimeException failure) {
    cluster.recipientReply = _ -> CompletableFuture.failedFuture(failure);
  }

  void acceptRequests() {
    cluster.received.clear();
    cluster.recipientReply = _ -> CompletableFuture.completedFuture(null);
    simulation.advanceTime(120_000);
  }
}
