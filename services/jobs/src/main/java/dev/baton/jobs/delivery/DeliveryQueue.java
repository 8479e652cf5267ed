package dev.baton.jobs.delivery;

import dev.baton.jobs.state.Notification;
import dev.baton.jobs.state.Outbox;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One environment's deliveries, and its requests in flight. Not thread-safe. */
final class DeliveryQueue {
  private static final int MAX_REQUESTS_PER_TARGET = 16;

  // The requests in flight may be the node's free requests divided by these. A server that hangs
  // thus leaves some for the environment's others, and repeats leave most for first attempts.
  private static final int ENVIRONMENT_DIVISOR = 4;
  private static final int SERVER_DIVISOR = 6;
  private static final int REPEAT_DIVISOR = 8;

  // A retry that is this overdue has the share of a first attempt. The interval between such
  // retries bounds the requests that hanging targets take from the others.
  private static final long OVERDUE_RETRY_MS = 5_000;
  private static final long OVERDUE_RETRY_INTERVAL_MS = 1_000;

  private final Map<String, Delivery> refreshes = new LinkedHashMap<>();
  private final Set<String> busyChannels = new HashSet<>();

  /**
   * A request with {@code status} may arrive until {@code endMs}, and would undo the other status.
   */
  private record LateRequest(Notification.Status status, long endMs) {}

  private final Map<String, LateRequest> lateRequestsByChannel = new HashMap<>();

  /** When the last {@code firing} request that timed out can no longer fire its alert. */
  private final Map<String, Long> lateFiringEndMsByChannel = new HashMap<>();

  /** The requests in flight, by target and by server. */
  private final Map<String, Integer> requestCounts = new HashMap<>();

  /** The targets of {@link #deliveries} whose last attempt failed. */
  private final Set<String> failingTargets = new HashSet<>();

  private Map<String, Delivery> deliveries = Map.of();
  private long outboxVersion;
  private long nextOverdueRetryMs = Long.MIN_VALUE;

  /** Follows the notifications of {@code environment} in {@code outbox}. */
  void updateDeliveries(Outbox outbox, String environment, long nowMs) {
    if (outboxVersion == outbox.getVersion(environment)) {
      return;
    }
    outboxVersion = outbox.getVersion(environment);
    Map<String, Delivery> current = new LinkedHashMap<>();
    outbox
        .listDeliverable(environment)
        .values()
        .forEach(notification -> {
          String channel = notification.channel();
          Delivery delivery = deliveries.get(channel);
          if (delivery == null || !delivery.notification.equals(notification)) {
            long firstRefusalMs = delivery == null ? Long.MAX_VALUE : delivery.firstRefusalMs;
            delivery = new Delivery(channel, notification, false, nowMs);
            delivery.firstRefusalMs = firstRefusalMs;
            refreshes.remove(channel);
          }
          current.put(channel, delivery);
        });
    deliveries = current;
    if (!failingTargets.isEmpty()) {
      failingTargets.retainAll(
          current.values().stream().map(Delivery::getTarget).collect(Collectors.toSet()));
    }
  }

  /** Delays the next change of status in the channel of {@code delivery}. */
  void addLateRequest(Delivery delivery, long untilMs) {
    lateRequestsByChannel.put(
        delivery.channel, new LateRequest(delivery.notification.status(), untilMs));
  }

  void addLateFiring(Delivery delivery, long endMs) {
    lateFiringEndMsByChannel.put(delivery.channel, endMs);
  }

  boolean hasLateFiring(Delivery delivery) {
    return lateFiringEndMsByChannel.containsKey(delivery.channel);
  }

  /** Finishes those resolutions that await their repeat and satisfy {@code isObsolete}. */
  void cancelRepeats(Predicate<Notification> isObsolete) {
    for (Delivery delivery : deliveries.values()) {
      delivery.isFinished |= delivery.awaitsRepeat && isObsolete.test(delivery.notification);
    }
  }

  void scheduleRefresh(Notification notification, long dueMs) {
    String channel = notification.channel();
    Delivery pending = refreshes.get(channel);
    if (pending == null || !pending.notification.equals(notification)) {
      refreshes.put(channel, new Delivery(channel, notification, true, dueMs));
    }
  }

  /**
   * Returns the attempts that are due: first attempts first, those to failing targets last of
   * these, and then the longest overdue. It drops the due refreshes that are no longer current.
   */
  List<Delivery> listDue(long nowMs, Predicate<Notification> isCurrent) {
    lateRequestsByChannel.values().removeIf(request -> request.endMs() <= nowMs);
    lateFiringEndMsByChannel.values().removeIf(endMs -> endMs <= nowMs);
    refreshes
        .values()
        .removeIf(refresh ->
            refresh.nextAttemptMs <= nowMs
                && (deliveries.containsKey(refresh.channel)
                    || !isCurrent.test(refresh.notification)));
    return Stream.concat(deliveries.values().stream(), refreshes.values().stream())
        .filter(delivery ->
            delivery.nextAttemptMs <= nowMs
                && !delivery.isFinished
                && !awaitsLateRequest(delivery)
                && !busyChannels.contains(delivery.channel))
        .sorted(
            Comparator.comparing(Delivery::isRepeat)
                .thenComparing(delivery -> !delivery.isRepeat() && isLikelyToFail(delivery))
                .thenComparingLong(delivery -> delivery.nextAttemptMs))
        .toList();
  }

  Stream<Delivery> streamFinished() {
    return deliveries.values().stream().filter(delivery -> delivery.isFinished);
  }

  /**
   * Takes a request for {@code delivery}, if it is the environment's only one or within its share
   * of {@code freeCount}.
   */
  boolean tryAcquireRequest(Delivery delivery, int freeCount, long nowMs) {
    // A failing target's only request has the full share, or it could never show its recovery.
    boolean isTargetIdle = !requestCounts.containsKey(delivery.getTarget());
    boolean isOverdueRetry =
        delivery.attemptCount > 0
            && isTargetIdle
            && nowMs - delivery.nextAttemptMs >= OVERDUE_RETRY_MS
            && nowMs >= nextOverdueRetryMs;
    boolean hasFullShare =
        delivery.isRepeat() ? isOverdueRetry : isTargetIdle || !isLikelyToFail(delivery);
    int availableCount = hasFullShare ? freeCount : freeCount / REPEAT_DIVISOR;
    if (!busyChannels.isEmpty()
        && (busyChannels.size() * ENVIRONMENT_DIVISOR >= availableCount
            || requestCounts.getOrDefault(delivery.getTarget(), 0) >= MAX_REQUESTS_PER_TARGET
            || requestCounts.getOrDefault(delivery.getServer(), 0) * SERVER_DIVISOR
                >= availableCount)) {
      return false;
    }
    if (isOverdueRetry) {
      nextOverdueRetryMs = nowMs + OVERDUE_RETRY_INTERVAL_MS;
    }
    busyChannels.add(delivery.channel);
    refreshes.remove(delivery.channel);
    addRequests(delivery, 1);
    return true;
  }

  void releaseRequest(Delivery delivery, boolean isAccepted) {
    if (isAccepted) {
      failingTargets.remove(delivery.getTarget());
    } else if (!delivery.isRefresh) {
      failingTargets.add(delivery.getTarget());
    }
    busyChannels.remove(delivery.channel);
    addRequests(delivery, -1);
  }

  boolean isEmpty() {
    return deliveries.isEmpty()
        && refreshes.isEmpty()
        && busyChannels.isEmpty()
        && lateRequestsByChannel.isEmpty()
        && lateFiringEndMsByChannel.isEmpty();
  }

  private boolean isLikelyToFail(Delivery delivery) {
    return failingTargets.contains(delivery.getTarget());
  }

  private boolean awaitsLateRequest(Delivery delivery) {
    LateRequest request = lateRequestsByChannel.get(delivery.channel);
    return request != null && request.status() != delivery.notification.status();
  }

  private void addRequests(Delivery delivery, int count) {
    for (String key : List.of(delivery.getTarget(), delivery.getServer())) {
      requestCounts.merge(key, count, Integer::sum);
      requestCounts.remove(key, 0);
    }
  }
}
