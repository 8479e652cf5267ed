package dev.baton.jobs.node;

import static dev.baton.jobs.node.TestRules.TARGET;
import static dev.baton.jobs.node.TestRules.formatCountTrigger;
import static dev.baton.jobs.node.TestRules.formatRecipients;
import static dev.baton.jobs.state.Notification.Status.FIRING;
import static dev.baton.jobs.state.Notification.Status.RESOLVED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.baton.common.UnavailableException;
import dev.baton.jobs.rule.Recipient;
import dev.baton.jobs.state.Notification;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What each recipient of a firing trigger gets. */
class RecipientTest extends SingleRuleFixture {
  @Test
  void recipientThatIsRemovedAndAddedAgainGetsANewNotification() {
    cluster.recipientReply =
        _ -> CompletableFuture.failedFuture(new UnavailableException("status 503"));
    setRecipients(formatRecipients(TARGET));
    setRecipients("[]");
    setRecipients(formatRecipients(TARGET));
    cluster.recipientReply = _ -> CompletableFuture.completedFuture(null);
    simulation.advanceTime(60_000);

    assertThat(listNotifications()).containsExactly(FIRING, RESOLVED, FIRING);
  }

  @Test
  void recipientsOfTwoTypesShareATarget() {
    setRecipients(formatRecipients(TARGET, TARGET).replaceFirst("webhook", "alertmanager"));

    assertThat(cluster.received)
        .extracting(sent -> sent.recipient().type())
        .containsOnly(Recipient.Protocol.values());
  }

  @ParameterizedTest
  @CsvSource({
    "alertmanager, http://user:new@a.test",
    "alertmanager, http://user:old@A.test/api/v2/alerts/",
    "alertmanager, https://user:old@a.test/",
    "webhook, http://user:new@a.test"
  })
  void anotherUrlOfTheSameRecipientResolvesNothing(String type, String target) {
    setRecipients(formatRecipients("http://user:old@a.test").replace("webhook", type));
    setRecipients(formatRecipients(target).replace("webhook", type));
    sendTraffic(130);
    assertThat(cluster.received).extracting(Notification::status).containsOnly(FIRING);

    cluster.received.clear();
    cluster.deleteRule("rule");
    simulation.advanceTime(10_000);
    assertThat(cluster.received)
        .extracting(Notification::status, sent -> sent.recipient().target())
        .endsWith(tuple(RESOLVED, target));
  }

  private void setRecipients(String recipients) {
    putTrigger(formatCountTrigger(">", 0, 3_600).replace(formatRecipients(TARGET), recipients));
    sendTraffic(10);
  }
}
