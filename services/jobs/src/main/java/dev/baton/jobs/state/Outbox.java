package dev.baton.jobs.state;

import dev.baton.jobs.rule.Recipient;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;

/** The notifications whose delivery is not yet logged, in order within each channel. */
final class Outbox {
  /**
   * Beyond this, an alert that flaps while its recipient is down loses its oldest notifications.
   */
  private static final int MAX_CHANNEL_LENGTH = 32;

  /** Beyond this, an environment loses its oldest notifications. */
  private static final long MAX_ENVIRONMENT_BYTES = 32 << 20;

  /** One environment's notifications, oldest first. */
  private static final class Backlog {
    final SequencedMap<Long, Entry> entriesByNumber = new LinkedHashMap<>();
    long byteCount;
  }

  private record Entry(long number, Notification notification, Backlog backlog) {}

  private final Map<String, Deque<Entry>> channels = new LinkedHashMap<>();
  private final Map<String, Backlog> backlogsByEnvironment = new TreeMap<>();
  private long nextEntryNumber;

  void addNotifications(List<Notification> notifications) {
    for (Notification notification : notifications) {
      Backlog backlog =
          backlogsByEnvironment.computeIfAbsent(
              notification.incident().source().environment(), _ -> new Backlog());
      Entry entry = new Entry(nextEntryNumber++, notification, backlog);
      backlog.entriesByNumber.put(entry.number(), entry);
      backlog.byteCount += estimateBytes(notification);
      Deque<Entry> queue =
          channels.computeIfAbsent(notification.channel(), _ -> new ArrayDeque<>());
      queue.add(entry);
      if (queue.size() > MAX_CHANNEL_LENGTH) {
        removeEntry(queue.getFirst());
      }
      while (backlog.byteCount > MAX_ENVIRONMENT_BYTES) {
        removeEntry(backlog.entriesByNumber.sequencedValues().getFirst());
      }
    }
  }

  void removeNotification(String channel, String id) {
    Deque<Entry> queue = channels.get(channel);
    if (queue != null) {
      queue.stream()
          .filter(entry -> entry.notification().id().equals(id))
          .toList()
          .forEach(this::removeEntry);
    }
  }

  /** Returns the oldest notification of each channel. */
  List<Notification> listDeliverable() {
    return channels.values().stream().map(queue -> queue.getFirst().notification()).toList();
  }

  /** Keeps each environment's order, so that a restored outbox drops the same notifications. */
  List<Notification> listAll() {
    return backlogsByEnvironment.values().stream()
        .flatMap(backlog -> backlog.entriesByNumber.values().stream())
        .map(Entry::notification)
        .toList();
  }

  private void removeEntry(Entry entry) {
    entry.backlog().entriesByNumber.remove(entry.number());
    entry.backlog().byteCount -= estimateBytes(entry.notification());
    channels.computeIfPresent(
        entry.notification().channel(),
        (_, queue) -> {
          queue.removeIf(queued -> queued.number() == entry.number());
          return queue.isEmpty() ? null : queue;
        });
  }

  /** Includes the incident, of which each notification has its own copy after a snapshot. */
  private static long estimateBytes(Notification notification) {
    Incident incident = notification.incident();
    long byteCount =
        640
            + 2L
                * (incident.source().ruleName().length()
                    + incident.source().dataset().length()
                    + incident.condition().length()
                    + notification.recipient().target().length());
    for (Recipient recipient : incident.recipients()) {
      byteCount += 64 + 2L * recipient.target().length();
    }
    return byteCount;
  }
}
