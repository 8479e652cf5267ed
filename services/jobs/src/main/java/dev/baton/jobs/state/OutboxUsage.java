package dev.baton.jobs.state;

import static java.util.Objects.requireNonNull;

import dev.baton.jobs.rule.Recipient;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The memory that the rules and recipients of one environment hold in the {@link Outbox}. It
 * decides which rules wait for space, and which notification is dropped next. A recipient is
 * <i>failing</i> once none of its notifications has been finished for {@link #FAILURE_SECONDS}.
 */
final class OutboxUsage {
  /** From this size, evaluations may wait. The rest is for the resolutions that edits cause. */
  private static final long FULL_ENVIRONMENT_BYTES = 24 << 20;

  /** From this size, even a rule without undelivered notifications may wait. */
  private static final long CRITICAL_ENVIRONMENT_BYTES = 30 << 20;

  /** While some rules hold this much, only those wait. */
  private static final long LARGE_RULE_BYTES = 1 << 20;

  private static final int FAILURE_SECONDS = 60;

  /** A small rule waits because of other rules, and its recipients may fail only in one channel. */
  private static final int SMALL_RULE_TIMEOUT_SECONDS = 3_600;

  /** The notifications of all rules for one target. */
  private static final class RecipientQueue {
    final String key;
    final NavigableSet<Long> numbers = new TreeSet<>();

    /** The entries that have a later one in their channel. Empty below version 4. */
    final NavigableSet<Long> supersededNumbers = new TreeSet<>();

    long byteCount;

    /** When this queue began, or one of its notifications was last finished. */
    long progressSecond;

    boolean isFailing;

    RecipientQueue(String key, long nowSecond) {
      this.key = key;
      progressSecond = nowSecond;
    }

    long getNextDroppedNumber() {
      return (supersededNumbers.isEmpty() ? numbers : supersededNumbers).first();
    }
  }

  private record RuleTarget(String ruleId, String target) {}

  private final Map<String, RecipientQueue> queuesByKey = new HashMap<>();
  private final NavigableSet<RecipientQueue> dropOrder =
      new TreeSet<>(
          Comparator.comparing((RecipientQueue queue) -> !queue.isFailing)
              .thenComparing(queue -> queue.supersededNumbers.isEmpty())
              .thenComparingLong(RecipientQueue::getNextDroppedNumber));
  private final NavigableSet<RecipientQueue> workingQueues =
      new TreeSet<>(
          Comparator.comparingLong((RecipientQueue queue) -> queue.progressSecond)
              .thenComparing(queue -> queue.key));
  private final Map<String, Long> byteCountsByRuleId = new HashMap<>();
  private final Map<RuleTarget, Long> byteCountsByRuleTarget = new HashMap<>();
  private int largeRuleCount;
  private long byteCount;
  private long workingBytes;

  long byteCount() {
    return byteCount;
  }

  void addEntry(long number, Notification notification, long entryBytes, long nowSecond) {
    queuesByKey.computeIfAbsent(formatKey(notification), key -> new RecipientQueue(key, nowSecond));
    updateQueue(
        getQueue(notification),
        queue -> {
          queue.numbers.add(number);
          queue.byteCount += entryBytes;
        });
    addRuleBytes(notification, entryBytes);
  }

  void removeEntry(long number, Notification notification, long entryBytes) {
    updateQueue(
        getQueue(notification),
        queue -> {
          queue.numbers.remove(number);
          queue.supersededNumbers.remove(number);
          queue.byteCount -= entryBytes;
        });
    addRuleBytes(notification, -entryBytes);
  }

  void setSuperseded(long number, Notification notification, boolean isSuperseded) {
    updateQueue(
        getQueue(notification),
        queue -> {
          if (isSuperseded) {
            queue.supersededNumbers.add(number);
          } else {
            queue.supersededNumbers.remove(number);
          }
        });
  }

  void recordProgress(Notification notification, long nowSecond) {
    setProgressSecond(getQueue(notification), nowSecond);
  }

  /** {@code action} gets a key of each target, and its time of the last progress. */
  void forEachProgressSecond(BiConsumer<String, Long> action) {
    queuesByKey.forEach((key, queue) -> action.accept(key, queue.progressSecond));
  }

  void restoreProgressSeconds(Map<String, Long> secondsByKey) {
    for (RecipientQueue queue : queuesByKey.values()) {
      setProgressSecond(queue, secondsByKey.getOrDefault(queue.key, queue.progressSecond));
    }
  }

  /** Marks the recipients that have become failing. Needs version 4. */
  void detectFailures(long nowSecond) {
    while (!workingQueues.isEmpty()
        && nowSecond - workingQueues.first().progressSecond >= FAILURE_SECONDS) {
      updateQueue(workingQueues.first(), queue -> queue.isFailing = true);
    }
  }

  /**
   * Returns the entry to drop next: those of failing recipients first, and of either kind the
   * latest of each channel last.
   */
  long getNextDroppedNumber() {
    return dropOrder.first().getNextDroppedNumber();
  }

  /**
   * Returns whether the rule must wait before it adds notifications. If one of its {@code
   * recipients} works, it waits only for working ones, so a failing one delays no other.
   */
  boolean isFullFor(String environment, String ruleId, List<Recipient> recipients, long nowSecond) {
    List<String> targets = recipients.stream().map(Recipient::target).distinct().toList();
    int failingCount = 0;
    long lastProgressSecond = 0;
    long ruleWorkingBytes = 0;
    for (String target : targets) {
      RecipientQueue queue = queuesByKey.get(formatKey(environment, target));
      if (queue != null && queue.isFailing) {
        failingCount++;
        lastProgressSecond = Math.max(lastProgressSecond, queue.progressSecond);
      } else {
        ruleWorkingBytes += byteCountsByRuleTarget.getOrDefault(new RuleTarget(ruleId, target), 0L);
      }
    }
    long ruleBytes = byteCountsByRuleId.getOrDefault(ruleId, 0L);
    if (failingCount < targets.size()) {
      // A rule displaces the backlog of its own failing recipients, but not that of another rule.
      long maxWorkingBytes =
          ruleBytes - ruleWorkingBytes >= LARGE_RULE_BYTES
              ? FULL_ENVIRONMENT_BYTES
              : CRITICAL_ENVIRONMENT_BYTES - FULL_ENVIRONMENT_BYTES;
      return workingBytes >= maxWorkingBytes && exceedsShare(ruleWorkingBytes);
    }
    return exceedsShare(ruleBytes)
        && (ruleBytes >= LARGE_RULE_BYTES
            || nowSecond - lastProgressSecond < SMALL_RULE_TIMEOUT_SECONDS);
  }

  boolean isFull() {
    return byteCount >= FULL_ENVIRONMENT_BYTES;
  }

  private boolean exceedsShare(long ruleBytes) {
    return isFull()
        && (largeRuleCount > 0
            ? ruleBytes >= LARGE_RULE_BYTES
            : ruleBytes > 0 || workingBytes >= CRITICAL_ENVIRONMENT_BYTES);
  }

  private void setProgressSecond(RecipientQueue changed, long second) {
    updateQueue(
        changed,
        queue -> {
          queue.progressSecond = second;
          queue.isFailing = false;
        });
  }

  /** Every change of a queue goes through this, because its fields order the sets. */
  private void updateQueue(RecipientQueue queue, Consumer<RecipientQueue> change) {
    if (!queue.numbers.isEmpty()) {
      dropOrder.remove(queue);
    }
    if (workingQueues.remove(queue)) {
      workingBytes -= queue.byteCount;
    }
    change.accept(queue);
    if (queue.numbers.isEmpty()) {
      queuesByKey.remove(queue.key);
      return;
    }
    dropOrder.add(queue);
    if (!queue.isFailing) {
      workingQueues.add(queue);
      workingBytes += queue.byteCount;
    }
  }

  private void addRuleBytes(Notification notification, long addedBytes) {
    String ruleId = notification.incident().source().ruleId();
    long ruleBytes = byteCountsByRuleId.merge(ruleId, addedBytes, Long::sum);
    byteCountsByRuleId.remove(ruleId, 0L);
    RuleTarget key = new RuleTarget(ruleId, notification.recipient().target());
    byteCountsByRuleTarget.merge(key, addedBytes, Long::sum);
    byteCountsByRuleTarget.remove(key, 0L);
    largeRuleCount +=
        Boolean.compare(ruleBytes >= LARGE_RULE_BYTES, ruleBytes - addedBytes >= LARGE_RULE_BYTES);
    byteCount += addedBytes;
  }

  private RecipientQueue getQueue(Notification notification) {
    return requireNonNull(queuesByKey.get(formatKey(notification)));
  }

  private static String formatKey(Notification notification) {
    return formatKey(
        notification.incident().source().environment(), notification.recipient().target());
  }

  private static String formatKey(String environment, String target) {
    return environment + " " + target;
  }
}
