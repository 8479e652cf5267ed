package dev.baton.jobs.node;

import static dev.baton.jobs.node.TestRules.TARGET;
import static dev.baton.jobs.node.TestRules.formatCountTrigger;
import static dev.baton.jobs.node.TestRules.formatRecipients;
import static dev.baton.jobs.node.TestRules.formatTrigger;
import static dev.baton.jobs.state.Notification.Status.FIRING;
import static dev.baton.jobs.state.Notification.Status.RESOLVED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.ConflictException;
import dev.baton.common.InvalidInputException;
import dev.baton.common.UnavailableException;
import dev.baton.jobs.TestEvents;
import dev.baton.jobs.TestEvents.Request;
import dev.baton.jobs.rule.TriggerSpec;
import dev.baton.jobs.state.Notification;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a recipient gets after it has failed or delayed requests. */
class RecipientOutageTest extends SingleRuleFixture {
  @Test
  void everyNotificationIsDeliveredAfterAnOutage() {
    failRequests(new UnavailableException("status 503"));
    causeIncidents(20);
    simulation.advanceTime(300_000);
    startNodes();
    simulation.advanceTime(10_000);
    List<String> codesDuringOutage = listWarningCodes();
    acceptRequests();

    assertThat(listNotifications()).hasSize(40);
    assertThat(codesDuringOutage).containsExactly("notifications_delayed");
    assertThat(listWarningCodes()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, 2", "true, 0"})
  void onlyARemovedRecipientIsGivenUpAfterADay(boolean isRemoved, int expectedCount) {
    failRequests(new UnavailableException("status 503"));
    causeIncidents(1);
    if (isRemoved) {
      cluster.deleteRule("rule");
    }
    cluster.skipTime(Duration.ofHours(25).toMillis());
    simulation.advanceTime(20_000);
    acceptRequests();

    assertThat(listNotifications()).hasSize(expectedCount);
  }

  @Test
  void everyNotificationOutlastsARefusal() {
    failRequests(new ConflictException("status 401"));
    causeIncidents(2);
    simulation.advanceTime(400_000);
    acceptRequests();

    assertThat(listNotifications()).containsExactly(FIRING, RESOLVED, FIRING, RESOLVED);
    assertThat(listWarningCodes()).isEmpty();
  }

  @Test
  void webhookThatRefusesOnlyResolutionsGetsEveryAlert() {
    cluster.recipientReply =
        sent ->
            sent.status() == RESOLVED
                ? CompletableFuture.failedFuture(new ConflictException("status 404"))
                : CompletableFuture.completedFuture(null);
    causeIncidents(2);
    simulation.advanceTime(400_000);

    assertThat(listNotifications()).containsExactly(FIRING, RESOLVED, FIRING, RESOLVED);
    assertThat(listWarningCodes()).contains("notifications_dropped");
  }

  @Test
  void newPasswordDeliversTheRefusedNotifications() {
    failRequests(new ConflictException("status 401"));
    String trigger = formatCountTrigger(">", 0, 1);
    putTrigger(trigger.replace("//", "//user:old@"));
    for (int index = 0; index < 2; index++) {
      simulation.advanceTime(5_000);
      sendTraffic(5);
    }
    putTrigger(trigger.replace("//", "//user:new@"));
    sendTraffic(5);
    cluster.received.clear();
    cluster.recipientReply = _ -> CompletableFuture.completedFuture(null);
    simulation.advanceTime(120_000);

    assertThat(cluster.received)
        .allMatch(sent -> sent.recipient().target().contains(":new@"))
        .extracting(Notification::status)
        .containsExactly(FIRING, RESOLVED, FIRING, RESOLVED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false           | true
          "time_range": 9 | "time_range": 9, "breakdowns": ["status"]
          """)
  void editThatResolvesAnAlertUsesItsNewPassword(String previousText, String nextText) {
    String trigger = formatCountTrigger(">", 0, 9);
    putTrigger(trigger.replace("//", "//user:old@"));
    cluster.waitUntilActive("rule");
    sendTraffic(5);
    assertThat(listNotifications()).containsExactly(FIRING);
    failRequests(new ConflictException("status 401"));
    putTrigger(trigger.replace("//", "//user:new@").replace(previousText, nextText));
    simulation.advanceTime(400_000);
    acceptRequests();

    assertThat(cluster.received)
        .allMatch(sent -> sent.recipient().target().contains(":new@"))
        .extracting(Notification::status)
        .containsExactly(RESOLVED);
  }

  @Test
  void evaluationsWaitWhileTheOutboxIsFull() {
    failRequests(new UnavailableException("status 503"));
    causeLargeIncidents(30);
    startNodes();
    simulation.advanceTime(10_000);
    String problem = readStatus().detail().problem();
    acceptRequests();

    assertThat(listNotifications()).hasSize(60 * LARGE_INCIDENT_GROUP_COUNT);
    assertThat(problem).contains("recipients accept");
    assertThat(listWarningCodes()).isEmpty();
  }

  @Test
  void fullOutboxOutlastsAnyOutageOfItsRecipient() {
    failRequests(new UnavailableException("status 503"));
    causeLargeIncidents(30);
    cluster.skipTime(Duration.ofHours(2).toMillis());
    simulation.advanceTime(20_000);
    acceptRequests();

    assertThat(listNotifications().size())
        .as("notifications after the outage")
        .isEqualTo(60 * LARGE_INCIDENT_GROUP_COUNT);
  }

  @Test
  void deadRecipientDelaysNoOtherRecipientOfItsRule() {
    String healthyTarget = "http://healthy.test";
    cluster.recipientReply =
        sent ->
            sent.recipient().target().equals(healthyTarget)
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(new UnavailableException("status 503"));
    // With this name, each notification takes 60 KB of the outbox.
    putTrigger(
        formatTrigger("\"time_range\": 1, \"breakdowns\": [\"status\"]", ">", 0)
            .replace("\"trigger\"", "\"" + "n".repeat(30_000) + "\"")
            .replace(formatRecipients(TARGET), formatRecipients(TARGET, healthyTarget)));
    cluster.waitUntilActive("rule");
    for (int index = 0; index < 30; index++) {
      sendTraffic(
          1, IntStream.range(0, LARGE_INCIDENT_GROUP_COUNT).mapToObj(Request::ofStatus).toList());
      simulation.advanceTime(4_000);
    }
    simulation.advanceTime(60_000);
    long deliveredCount =
        cluster.received.stream()
            .filter(sent -> sent.recipient().target().equals(healthyTarget))
            .count();

    assertThat(deliveredCount).as("deliveries before the outbox is full").isPositive();
    assertThat(deliveredCount)
        .as("notifications of the healthy recipient")
        .isGreaterThanOrEqualTo(60 * LARGE_INCIDENT_GROUP_COUNT);
  }

  @Test
  void catchUpBesideADeadRecipientDropsNothingOfAWorkingOne() {
    failRequestsExceptTo(HEALTHY_TARGET);
    causeLargeIncidents(30, TARGET, HEALTHY_TARGET);
    stopNodes();
    sendLargeIncidents(60);
    startNodes();
    simulation.advanceTime(120_000);

    assertThat(countNotifications(HEALTHY_TARGET)).isEqualTo(180 * LARGE_INCIDENT_GROUP_COUNT);
  }

  @Test
  void failingRecipientsLeaveTheRequestsToAWorkingOne() {
    String[] targets =
        IntStream.range(0, 20)
            .mapToObj(index -> "http://recipient-" + index)
            .toArray(String[]::new);
    cluster.recipientReply =
        sent ->
            sent.recipient().target().equals(targets[19])
                ? CompletableFuture.completedFuture(null)
                : new CompletableFuture<>();
    putTrigger(
        formatTrigger("\"time_range\": 1, \"breakdowns\": [\"status\"]", ">", 0)
            .replace(formatRecipients(TARGET), formatRecipients(targets)));
    cluster.waitUntilActive("rule");
    sendTraffic(1, List.of(Request.ofStatus(1_000)));
    simulation.advanceTime(30_000);
    sendTraffic(1, IntStream.range(0, 100).mapToObj(Request::ofStatus).toList());
    simulation.advanceTime(10_000);

    assertThat(countNotifications(targets[19])).isEqualTo(202);
  }

  @Test
  void slowRecipientOfManyRulesLosesNothing() {
    cluster.recipientReply =
        sent ->
            CompletableFuture.runAsync(
                () -> {},
                task ->
                    simulation.schedule(
                        sent.recipient().target().equals(TARGET) ? 3_500 : 0, task));
    String trigger =
        formatTrigger("\"time_range\": 1, \"breakdowns\": [\"status\"]", ">", 0)
            .replace("\"trigger\"", "\"" + "n".repeat(5_000) + "\"")
            .replace(formatRecipients(TARGET), formatRecipients(TARGET, HEALTHY_TARGET));
    for (int index = 0; index < 20; index++) {
      cluster.putRule("rule-" + index, TriggerSpec.class, trigger);
    }
    cluster.waitUntilActive("rule-19");
    for (int index = 0; index < 3; index++) {
      sendTraffic(1, IntStream.range(0, 40).mapToObj(Request::ofStatus).toList());
      simulation.advanceTime(30_000);
    }
    simulation.advanceTime(1_200_000);

    assertThat(countNotifications(TARGET)).isEqualTo(20 * 3 * 40 * 2);
  }

  @Test
  void recipientThatFailedOnceIsTriedDuringTheBacklogsOfOthers() {
    String[] slowTargets =
        IntStream.range(0, 3).mapToObj(index -> "http://slow-" + index).toArray(String[]::new);
    String trigger = formatTrigger("\"time_range\": 1, \"breakdowns\": [\"status\"]", ">", 0);
    cluster.putRule(
        "other",
        TriggerSpec.class,
        trigger.replace(formatRecipients(TARGET), formatRecipients(slowTargets)));
    putTrigger(trigger);
    cluster.waitUntilActive("rule");
    AtomicBoolean hasFailed = new AtomicBoolean();
    cluster.recipientReply =
        sent -> {
          if (!sent.recipient().target().equals(TARGET)) {
            return CompletableFuture.runAsync(() -> {}, task -> simulation.schedule(3_500, task));
          }
          return hasFailed.get()
              ? CompletableFuture.completedFuture(null)
              : CompletableFuture.failedFuture(new UnavailableException("status 503"));
        };
    sendTraffic(1, IntStream.range(0, 100).mapToObj(Request::ofStatus).toList());
    simulation.advanceTime(5_000);
    hasFailed.set(true);
    cluster.received.clear();
    sendTraffic(1, List.of(Request.ofStatus(1_000)));
    simulation.advanceTime(5_000);

    assertThat(cluster.received)
        .filteredOn(sent -> sent.recipient().target().equals(TARGET))
        .anyMatch(sent -> sent.incident().source().group().key().equals("[1000]"));

    simulation.advanceTime(20_000);
    assertThat(cluster.received)
        .as("retries of the requests that failed")
        .filteredOn(sent -> sent.recipient().target().equals(TARGET))
        .anyMatch(sent ->
            sent.status() == FIRING && sent.incident().source().group().key().equals("[0]"));
  }

  @Test
  void oldFailureOfAnotherRuleEndsNoWait() {
    failRequestsExceptTo(HEALTHY_TARGET);
    cluster.putRule("other", TriggerSpec.class, formatCountTrigger("<", 1, 1));
    simulation.advanceTime(10_000);
    cluster.skipTime(Duration.ofHours(2).toMillis());
    causeLargeIncidents(0, HEALTHY_TARGET);
    stopNodes();
    sendLargeIncidents(60);
    cluster.recipientReply =
        sent ->
            sent.recipient().target().equals(HEALTHY_TARGET)
                ? CompletableFuture.runAsync(() -> {}, task -> simulation.schedule(1_000, task))
                : CompletableFuture.failedFuture(new UnavailableException("status 503"));
    startNodes();
    simulation.advanceTime(300_000);

    assertThat(countNotifications(HEALTHY_TARGET)).isEqualTo(120 * LARGE_INCIDENT_GROUP_COUNT);
  }

  @Test
  void fullOutboxDelaysNoOtherRule() {
    failRequests(new UnavailableException("status 503"));
    causeLargeIncidents(30);
    cluster.putRule("other", TriggerSpec.class, formatCountTrigger(">", 0, 1));
    cluster.waitUntilActive("other");
    cluster.recipientReply =
        sent ->
            sent.incident().source().ruleId().equals("other")
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(new UnavailableException("status 503"));
    sendTraffic(1);
    simulation.advanceTime(10_000);

    assertThat(cluster.listNotifications("other")).containsExactly(FIRING, RESOLVED);
  }

  @Test
  void waitForDeliveriesSkipsNoEvaluation() {
    failRequests(new UnavailableException("status 503"));
    causeLargeIncidents(30);
    sendTraffic(300, IntStream.range(0, 900).mapToObj(TestEvents.Request::ofStatus).toList());

    assertThat(listWarningCodes()).doesNotContain("evaluations_skipped");
  }

  @Test
  void refusalOfWholeIncidentsBlocksNoLaterOne() {
    Set<Long> refusedSeconds = new HashSet<>();
    List<Notification.Status> accepted = new ArrayList<>();
    cluster.recipientReply =
        sent -> {
          if (refusedSeconds.size() < 2) {
            refusedSeconds.add(sent.incident().startSecond());
          }
          if (refusedSeconds.contains(sent.incident().startSecond())) {
            return CompletableFuture.failedFuture(new ConflictException("status 410"));
          }
          accepted.add(sent.status());
          return CompletableFuture.completedFuture(null);
        };
    causeIncidents(3);
    simulation.advanceTime(500_000);

    assertThat(accepted).endsWith(FIRING, RESOLVED).containsOnlyOnce(RESOLVED);
  }

  @Test
  void resolutionIsNeverSentBeforeItsStartIsAccepted() {
    failRequests(new ConflictException("status 401"));
    causeIncidents(2);
    simulation.advanceTime(400_000);

    assertThat(cluster.received).extracting(Notification::status).containsOnly(FIRING);
  }

  @Test
  void removalOfADeadRecipientEndsTheWait() {
    failRequests(new UnavailableException("status 503"));
    String trigger = causeLargeIncidents(30);
    assertThat(readStatus().detail().problem()).contains("recipients accept");
    putTrigger(trigger.replace("recipient.test", "other.test"));
    simulation.advanceTime(20_000);

    assertThat(readStatus().detail().problem()).isNull();
  }

  @Test
  void finalStatusIsReportedUntilAnEdit() {
    failRequests(new InvalidInputException("status 400"));
    causeIncidents(1);
    simulation.advanceTime(45_000);
    startNodes();
    simulation.advanceTime(10_000);
    assertThat(listWarningCodes()).containsExactly("notifications_dropped");

    causeIncidents(0);
    assertThat(listWarningCodes()).isEmpty();
  }

  @Test
  void resolutionWaitsForARequestThatTimedOut() {
    List<Notification.Status> applied = delayFirstRequest(30_000);
    simulation.advanceTime(200_000);

    assertThat(applied).startsWith(FIRING).endsWith(RESOLVED).isSorted();
  }

  @Test
  void nextAlertWaitsForAResolutionThatTimedOut() {
    List<Notification.Status> applied = new ArrayList<>();
    cluster.recipientReply =
        sent ->
            CompletableFuture.runAsync(
                () -> applied.add(sent.status()),
                task -> simulation.schedule(cluster.received.size() == 2 ? 30_000 : 0, task));
    putTrigger(formatCountTrigger(">", 0, 5).replace("webhook", "alertmanager"));
    sendTraffic(10);
    simulation.advanceTime(15_000);
    sendTraffic(70);

    assertThat(applied.subList(0, 4)).containsExactly(FIRING, RESOLVED, RESOLVED, FIRING);
  }

  @Test
  void nextCoordinatorRepeatsTheResolution() {
    List<Notification.Status> applied = delayFirstRequest(100_000);
    simulation.advanceTime(80_000);
    startNodes();
    simulation.advanceTime(80_000);

    assertThat(applied).endsWith(FIRING, RESOLVED);
  }

  @ParameterizedTest
  @CsvSource({"150000", "3000000"})
  void resolutionIsRepeatedWhileALateRequestCanFireItsAlert(long delayMs) {
    List<Notification.Status> applied = delayFirstRequest(delayMs);
    simulation.advanceTime(delayMs + 60_000);
    assertThat(applied).endsWith(RESOLVED);

    simulation.advanceTime(3_700_000 - delayMs);
    applied.clear();
    simulation.advanceTime(120_000);
    assertThat(applied).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void briefRefusalAfterAnOutageOfTheJobsNeitherReordersNorDrops(boolean isDeleted) {
    causeIncidents(0);
    stopNodes();
    for (int index = 0; index < 2; index++) {
      sendTraffic(1);
      simulation.advanceTime(200_000);
    }
    simulation.advanceTime(200_000);
    failRequests(new ConflictException("status 404"));
    startNodes();
    simulation.advanceTime(20_000);
    if (isDeleted) {
      cluster.deleteRule("rule");
    }
    simulation.advanceTime(40_000);
    assertThat(listNotifications()).containsExactly(FIRING);
    acceptRequests();

    assertThat(listNotifications()).containsExactly(FIRING, RESOLVED, FIRING, RESOLVED);
  }

  private void causeIncidents(int incidentCount) {
    putTrigger(formatCountTrigger(">", 0, 1));
    cluster.waitUntilActive("rule");
    for (int index = 0; index < incidentCount; index++) {
      cluster.sendEvents(0, 1, 200);
      simulation.advanceTime(5_000);
    }
  }
}
