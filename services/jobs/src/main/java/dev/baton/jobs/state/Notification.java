package dev.baton.jobs.state;

import dev.baton.jobs.rule.Recipient;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Tells one recipient that an incident began or ended.
 *
 * @param second when that happened
 */
public record Notification(Incident incident, int recipientIndex, Status status, long second) {
  /** What happened to the alert. */
  public enum Status {
    FIRING,
    RESOLVED
  }

  /** Returns one notification for each recipient of {@code incident}. */
  public static List<Notification> createAll(Incident incident, Status status, long second) {
    return IntStream.range(0, incident.recipients().size())
        .mapToObj(index -> new Notification(incident, index, status, second))
        .toList();
  }

  /** Returns an ID that is the same on every node and in every attempt. */
  public String id() {
    long revision = incident.getAdditionRevision(recipientIndex);
    return incident.source().formatId()
        + "-"
        + incident.startSecond()
        + (revision == 0 ? "" : "-" + revision)
        + "-"
        + status.name().toLowerCase(Locale.ROOT);
  }

  /** Returns the key of the notifications that must be delivered in order with this one. */
  public String channel() {
    return formatUntypedChannel() + " " + recipient().type();
  }

  /** Returns the channel below version 4. */
  String formatUntypedChannel() {
    return incident.source().formatId() + "-" + recipient().target();
  }

  public Recipient recipient() {
    return incident.recipients().get(recipientIndex);
  }

  /** Returns this notification for the URL that its recipient has in {@code recipients}, if any. */
  Notification redirectTo(List<Recipient> recipients) {
    Optional<Recipient> equivalent =
        recipients.stream().filter(recipient()::isEquivalentTo).findFirst();
    if (equivalent.isEmpty() || recipients.contains(recipient())) {
      return this;
    }
    List<Recipient> next = new ArrayList<>(incident.recipients());
    next.set(recipientIndex, equivalent.get());
    return new Notification(
        new Incident(
            incident.source(),
            incident.condition(),
            incident.value(),
            incident.startSecond(),
            next,
            incident.additionRevisions()),
        recipientIndex,
        status,
        second);
  }
}
