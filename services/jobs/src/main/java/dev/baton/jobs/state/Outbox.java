package dev.baton.jobs.state;

import static java.util.Objects.requireNonNull;

import dev.baton.jobs.rule.Recipient;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The notifications whose delivery is not yet logged, in order within each channel. */
public final class Outbox {
  /** Below version 4, a longer channel loses its oldest notifications. */
  private static final int MAX_CHANNEL_LENGTH = 32;

  /** Beyond this, an environment loses notifications; see {@link #trimBacklog}. */
  private static final long MAX_ENVIRONMENT_BYTES = 32 << 20;

  /** From this size, evaluations may wait. The rest is for the resolutions that edits cause. */
  private static final long FULL_ENVIRONMENT_BYTES = 24 << 20;

  /** From this size, even a rule without undelivered notifications may wait. */
  private static final long CRITICAL_ENVIRONMENT_BYTES = 30 << 20;

  /** While some rules hold this much, only those wait. */
  private static final long LARGE_RULE_BYTES = 1 << 20;

  /** One environment's notifications, oldest first. */
  private static final class Backlog {
    final SequencedMap<Long, Entry> entriesByNumber = new LinkedHashMap<>();

    /** The entries that have a later one in their channel. Empty below version 4. */
    final NavigableSet<Long> supersededNumbers = new TreeSet<>();

    /** A cache, which each change clears. */
    final Map<String, Long> oldestSecondsByRuleId = new TreeMap<>();

    final Map<String, Long> byteCountsByRuleId = new HashMap<>();
    int largeRuleCount;
    long byteCount;
    long version;

    /** When this backlog began, or its oldest notification was last finished. */
    long progressSecond;

    Backlog(long nowSecond) {
      progressSecond = nowSecond;
    }

    boolean isFullFor(String ruleId) {
      long ruleBytes = byteCountsByRuleId.getOrDefault(ruleId, 0L);
      return byteCount >= FULL_ENVIRONMENT_BYTES
          && (largeRuleCount > 0
              ? ruleBytes >= LARGE_RULE_BYTES
              : ruleBytes > 0 || byteCount >= CRITICAL_ENVIRONMENT_BYTES);
    }
  }

  /** The oldest notification of a full backlog, which has been that for {@code stalledSeconds}. */
  record FullBacklog(Notification oldest, long stalledSeconds) {}

  private record Entry(
      long number, String channel, String id, Notification notification, Backlog backlog) {}

  private final Map<String, Deque<Entry>> channels = new LinkedHashMap<>();
  private final Map<String, Backlog> backlogsByEnvironment = new TreeMap<>();
  private final Consumer<Notification> onDropped;
  private long changeCount;
  private long byteCount;
  private long nowSecond;

  private boolean hasTypedChannels;

  /** {@code onDropped} gets each notification that exceeds the memory of its environment. */
  Outbox(Consumer<Notification> onDropped) {
    this.onDropped = onDropped;
  }

  /** From version 4, recipients of two types that share a target have a channel each. */
  void enableTypedChannels() {
    List<Notification> notifications = listAll();
    hasTypedChannels = true;
    channels.clear();
    backlogsByEnvironment.clear();
    byteCount = 0;
    addNotifications(notifications);
  }

  void advanceTime(long second) {
    nowSecond = second;
  }

  /** Returns, by environment, what {@link #findFullBacklog} needs beyond the notifications. */
  Map<String, Long> collectProgressSeconds() {
    Map<String, Long> seconds = new TreeMap<>();
    backlogsByEnvironment.forEach((name, backlog) -> seconds.put(name, backlog.progressSecond));
    return seconds;
  }

  void restoreProgressSeconds(Map<String, Long> seconds) {
    backlogsByEnvironment.forEach(
        (name, backlog) -> backlog.progressSecond = seconds.getOrDefault(name, nowSecond));
  }

  /** Returns the backlog of {@code environment} if it has no space for the rule {@code ruleId}. */
  Optional<FullBacklog> findFullBacklog(String environment, String ruleId) {
    return Optional.ofNullable(backlogsByEnvironment.get(environment))
        .filter(backlog -> backlog.isFullFor(ruleId))
        .map(backlog ->
            new FullBacklog(
                backlog.entriesByNumber.sequencedValues().getFirst().notification(),
                nowSecond - backlog.progressSecond));
  }

  /**
   * Sends the undelivered notifications of a rule to the equivalent ones of {@code recipients},
   * whose URLs may have another password or scheme. Needs version 4.
   */
  void redirectNotifications(String environment, String ruleId, List<Recipient> recipients) {
    Backlog backlog = backlogsByEnvironment.get(environment);
    if (backlog == null) {
      return;
    }
    List<Notification> previous = listNotifications(environment);
    List<Notification> next =
        previous.stream()
            .map(notification ->
                notification.incident().source().ruleId().equals(ruleId)
                    ? notification.redirectTo(recipients)
                    : notification)
            .toList();
    if (!next.equals(previous)) {
      List.copyOf(backlog.entriesByNumber.values()).forEach(this::removeEntry);
      addNotifications(next);
    }
  }

  /** Returns the key of {@code notification} in {@link JobRecord.Deliveries}. */
  public String getChannel(Notification notification) {
    return hasTypedChannels ? notification.channel() : notification.formatUntypedChannel();
  }

  void addNotifications(List<Notification> notifications) {
    for (Notification notification : notifications) {
      Backlog backlog =
          backlogsByEnvironment.computeIfAbsent(
              notification.incident().source().environment(), _ -> new Backlog(nowSecond));
      Entry entry =
          new Entry(
              ++changeCount, getChannel(notification), notification.id(), notification, backlog);
      backlog.version = changeCount;
      backlog.entriesByNumber.put(entry.number(), entry);
      addBytes(entry, estimateBytes(notification));
      Deque<Entry> queue = channels.computeIfAbsent(entry.channel(), _ -> new ArrayDeque<>());
      if (hasTypedChannels && !queue.isEmpty()) {
        queue.getLast().backlog().supersededNumbers.add(queue.getLast().number());
      }
      queue.add(entry);
      if (!hasTypedChannels && queue.size() > MAX_CHANNEL_LENGTH) {
        removeEntry(queue.getFirst());
      }
      trimBacklog(notification.incident().source().environment(), MAX_ENVIRONMENT_BYTES);
    }
  }

  /**
   * Drops the oldest notifications of {@code environment} that exceed {@code maxBytes}. The latest
   * of each channel, which has the present state of its alert, goes last.
   */
  void trimBacklog(String environment, long maxBytes) {
    Backlog backlog = backlogsByEnvironment.get(environment);
    while (backlog != null && backlog.byteCount > maxBytes) {
      Entry entry =
          backlog.supersededNumbers.isEmpty()
              ? backlog.entriesByNumber.sequencedValues().getFirst()
              : requireNonNull(backlog.entriesByNumber.get(backlog.supersededNumbers.first()));
      removeEntry(entry);
      onDropped.accept(entry.notification());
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

  /** Returns what it removed. */
  List<Notification> removeNotification(String channel, String id) {
    Deque<Entry> queue = channels.get(channel);
    List<Entry> entries =
        queue == null ? List.of() : queue.stream().filter(entry -> entry.id().equals(id)).toList();
    for (Entry entry : entries) {
      if (entry.backlog().entriesByNumber.sequencedKeySet().getFirst() == entry.number()) {
        entry.backlog().progressSecond = nowSecond;
      }
      removeEntry(entry);
    }
    return entries.stream().map(Entry::notification).toList();
  }

  /** Returns the time of a rule's oldest notification, or {@code Long.MAX_VALUE} if it has none. */
  long findOldestSecond(String environment, String ruleId) {
    Backlog backlog = backlogsByEnvironment.get(environment);
    if (backlog == null) {
      return Long.MAX_VALUE;
    }
    if (backlog.oldestSecondsByRuleId.isEmpty()) {
      for (Notification notification : listNotifications(environment)) {
        backlog.oldestSecondsByRuleId.merge(
            notification.incident().source().ruleId(), notification.second(), Math::min);
      }
    }
    return backlog.oldestSecondsByRuleId.getOrDefault(ruleId, Long.MAX_VALUE);
  }

  /** Returns whether a later notification waits in the channel of {@code notification}. */
  public boolean isSuperseded(Notification notification) {
    Deque<Entry> queue = channels.get(getChannel(notification));
    return queue != null && !queue.getLast().id().equals(notification.id());
  }

  /** Returns the starts of the later incidents in the channel of {@code notification}. */
  public List<Notification> listLaterFirings(Notification notification) {
    return Stream.ofNullable(channels.get(getChannel(notification)))
        .flatMap(Deque::stream)
        .map(Entry::notification)
        .filter(later ->
            later.status() == Notification.Status.FIRING
                && later.incident().startSecond() > notification.incident().startSecond())
        .toList();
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

  private void addBytes(Entry entry, long addedBytes) {
    Backlog backlog = entry.backlog();
    String ruleId = entry.notification().incident().source().ruleId();
    long ruleBytes = backlog.byteCountsByRuleId.merge(ruleId, addedBytes, Long::sum);
    backlog.byteCountsByRuleId.remove(ruleId, 0L);
    backlog.largeRuleCount +=
        Boolean.compare(ruleBytes >= LARGE_RULE_BYTES, ruleBytes - addedBytes >= LARGE_RULE_BYTES);
    backlog.byteCount += addedBytes;
    backlog.oldestSecondsByRuleId.clear();
    byteCount += addedBytes;
  }

  private void removeEntry(Entry entry) {
    entry.backlog().entriesByNumber.remove(entry.number());
    entry.backlog().supersededNumbers.remove(entry.number());
    addBytes(entry, -estimateBytes(entry.notification()));
    entry.backlog().version = ++changeCount;
    if (entry.backlog().entriesByNumber.isEmpty()) {
      backlogsByEnvironment.remove(entry.notification().incident().source().environment());
    }
    channels.computeIfPresent(
        entry.channel(),
        (_, queue) -> {
          queue.remove(entry);
          if (queue.isEmpty()) {
            return null;
          }
          queue.getLast().backlog().supersededNumbers.remove(queue.getLast().number());
          return queue;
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
