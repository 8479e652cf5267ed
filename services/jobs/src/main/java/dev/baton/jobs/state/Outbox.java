package dev.baton.jobs.state;

import dev.baton.jobs.rule.Recipient;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;

/** The notifications whose delivery is not yet logged, in order within each channel. */
public final class Outbox {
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
    long version;
  }

  private record Entry(long number, String channel, Notification notification, Backlog backlog) {}

  private final Map<String, Deque<Entry>> channels = new LinkedHashMap<>();
  private final Map<String, Backlog> backlogsByEnvironment = new TreeMap<>();
  private long changeCount;
  private long byteCount;

  private boolean hasTypedChannels;

  /** From version 4, recipients of two types that share a target have a channel each. */
  void enableTypedChannels() {
    List<Notification> notifications = listAll();
    hasTypedChannels = true;
    channels.clear();
    backlogsByEnvironment.clear();
    byteCount = 0;
    addNotifications(notifications);
  }

  /** Returns the key of {@code notification} in {@link JobRecord.Deliveries}. */
  public String getChannel(Notification notification) {
    return hasTypedChannels ? notification.channel() : notification.formatUntypedChannel();
  }

  void addNotifications(List<Notification> notifications) {
    for (Notification notification : notifications) {
      Backlog backlog =
          backlogsByEnvironment.computeIfAbsent(
              notification.incident().source().environment(), _ -> new Backlog());
      Entry entry = new Entry(++changeCount, getChannel(notification), notification, backlog);
      backlog.version = changeCount;
      backlog.entriesByNumber.put(entry.number(), entry);
      addBytes(backlog, estimateBytes(notification));
      Deque<Entry> queue = channels.computeIfAbsent(entry.channel(), _ -> new ArrayDeque<>());
      queue.add(entry);
      if (queue.size() > MAX_CHANNEL_LENGTH) {
        removeEntry(queue.getFirst());
      }
      trimBacklog(notification.incident().source().environment(), MAX_ENVIRONMENT_BYTES);
    }
  }

  /** Drops the oldest notifications of {@code environment} that exceed {@code maxBytes}. */
  void trimBacklog(String environment, long maxBytes) {
    Backlog backlog = backlogsByEnvironment.get(environment);
    while (backlog != null && backlog.byteCount > maxBytes) {
      removeEntry(backlog.entriesByNumber.sequencedValues().getFirst());
    }
  }

  List<Notification> listNotifications(String environment) {
    Backlog backlog = backlogsByEnvironment.get(environment);
    return backlog == null
        ? List.of()
        : backlog.entriesByNumber.values().stream().map(Entry::notification).toList();
  }

  long getByteCount() {
    return byteCount;
  }

  long getByteCount(String environment) {
    Backlog backlog = backlogsByEnvironment.get(environment);
    return backlog == null ? 0 : backlog.byteCount;
  }

  void removeNotification(Notification notification) {
    removeNotification(getChannel(notification), notification.id());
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

  /** Returns whether {@code notification} is the oldest of its channel. */
  public boolean isNext(Notification notification) {
    Deque<Entry> queue = channels.get(getChannel(notification));
    return queue != null && queue.getFirst().notification().id().equals(notification.id());
  }

  /** Returns a view of the names of the environments that have notifications. */
  public Set<String> environments() {
    return Collections.unmodifiableSet(backlogsByEnvironment.keySet());
  }

  /** Returns a number that changes with the notifications of {@code environment}; 0 for none. */
  public long getVersion(String environment) {
    Backlog backlog = backlogsByEnvironment.get(environment);
    return backlog == null ? 0 : backlog.version;
  }

  /** Returns the oldest notification of each channel of {@code environment}, by channel. */
  public Map<String, Notification> listDeliverable(String environment) {
    Map<String, Notification> oldest = new LinkedHashMap<>();
    Backlog backlog = backlogsByEnvironment.get(environment);
    if (backlog != null) {
      backlog
          .entriesByNumber
          .values()
          .forEach(entry -> oldest.putIfAbsent(entry.channel(), entry.notification()));
    }
    return oldest;
  }

  /** Keeps each environment's order, so that a restored outbox drops the same notifications. */
  List<Notification> listAll() {
    return environments().stream().map(this::listNotifications).flatMap(List::stream).toList();
  }

  private void addBytes(Backlog backlog, long addedBytes) {
    backlog.byteCount += addedBytes;
    byteCount += addedBytes;
  }

  private void removeEntry(Entry entry) {
    entry.backlog().entriesByNumber.remove(entry.number());
    addBytes(entry.backlog(), -estimateBytes(entry.notification()));
    entry.backlog().version = ++changeCount;
    if (entry.backlog().entriesByNumber.isEmpty()) {
      backlogsByEnvironment.remove(entry.notification().incident().source().environment());
    }
    channels.computeIfPresent(
        entry.channel(),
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
    Incident.Group group = incident.source().group();
    if (group != null) {
      byteCount +=
          256
              + 2L
                  * (group.key().length()
                      + group.breakdowns().stream().mapToInt(String::length).sum());
    }
    for (Recipient recipient : incident.recipients()) {
      byteCount += 64 + 2L * recipient.target().length();
    }
    return byteCount;
  }
}
