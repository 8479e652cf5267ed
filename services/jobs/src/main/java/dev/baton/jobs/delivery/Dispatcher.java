package dev.baton.jobs.delivery;

import dev.baton.common.EventLoop;
import dev.baton.common.InvalidInputException;
import dev.baton.jobs.rule.Recipient;
import dev.baton.jobs.state.JobRecord;
import dev.baton.jobs.state.JobState;
import dev.baton.jobs.state.Notification;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers the outbox at least once. The next notification of a channel is sent only after the
 * delivery of the previous one is in the log, so a successor repeats at most the latest. Confined
 * to {@code loop}.
 */
public final class Dispatcher {
  static final int MAX_IN_FLIGHT = 512;
  private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);
  private static final int MAX_IN_FLIGHT_PER_ENVIRONMENT = 16;
  private static final long MIN_BACKOFF_MS = 500;
  private static final long MAX_BACKOFF_MS = 30_000;
  private static final long MAX_RETRY_DURATION_MS = Duration.ofDays(1).toMillis();
  private static final long ALERTMANAGER_REFRESH_INTERVAL_MS = 60_000;

  private static final class Delivery {
    final Notification notification;
    final long startMs;
    long nextAttemptMs;
    boolean isFinished;

    Delivery(Notification notification, long startMs) {
      this.notification = notification;
      this.startMs = startMs;
      nextAttemptMs = startMs;
    }
  }

  private final EventLoop loop;
  private final NotificationSender sender;
  private final MeterRegistry meters;
  private final Set<String> busyChannels = new HashSet<>();
  private final Map<String, Integer> inFlightByEnvironment = new HashMap<>();
  private final Map<String, Delivery> pendingRefreshes = new LinkedHashMap<>();
  private Map<String, Delivery> deliveries = Map.of();
  private long nextRefreshMs;

  public Dispatcher(EventLoop loop, NotificationSender sender, MeterRegistry meters) {
    this.loop = loop;
    this.sender = sender;
    this.meters = meters;
  }

  /**
   * Starts the attempts that are due, and returns the record that removes the finished deliveries
   * from the outbox. {@code state} must be fresh.
   */
  public Optional<JobRecord> dispatchNotifications(JobState state) {
    Map<String, Delivery> current = new LinkedHashMap<>();
    Map<String, String> finishedIds = new LinkedHashMap<>();
    for (Notification notification : state.listDeliverableNotifications()) {
      String channel = notification.channel();
      Delivery known = deliveries.get(channel);
      Delivery delivery =
          known != null && known.notification.equals(notification)
              ? known
              : new Delivery(notification, loop.monotonicMs());
      current.put(channel, delivery);
      if (delivery.isFinished) {
        finishedIds.put(channel, notification.id());
        if (notification.status() == Notification.Status.RESOLVED
            && notification.recipient().type() == Recipient.Protocol.ALERTMANAGER) {
          // A delayed request of a former evaluator may still make the alert fire again.
          scheduleRefresh(notification, ALERTMANAGER_REFRESH_INTERVAL_MS);
        }
      } else if (isDue(delivery)) {
        tryStartAttempt(delivery);
      }
    }
    deliveries = current;
    refreshAlertmanagers(state);
    return finishedIds.isEmpty()
        ? Optional.empty()
        : Optional.of(new JobRecord.Deliveries(finishedIds));
  }

  /** Alertmanager forgets an alert when it restarts, and resolves one that is not repeated. */
  private void refreshAlertmanagers(JobState state) {
    if (loop.monotonicMs() >= nextRefreshMs) {
      nextRefreshMs = loop.monotonicMs() + ALERTMANAGER_REFRESH_INTERVAL_MS;
      listFiringByChannel(state).values().forEach(notification -> scheduleRefresh(notification, 0));
    }
    if (pendingRefreshes.values().stream().anyMatch(this::isDue)) {
      Map<String, Notification> firing = listFiringByChannel(state);
      pendingRefreshes
          .values()
          .removeIf(refresh ->
              isDue(refresh)
                  && (isObsolete(refresh.notification, firing) || tryStartAttempt(refresh)));
    }
  }

  private static Map<String, Notification> listFiringByChannel(JobState state) {
    return state.listIncidents().stream()
        .flatMap(incident ->
            Notification.createAll(incident, Notification.Status.FIRING, incident.startSecond())
                .stream())
        .filter(notification -> notification.recipient().type() == Recipient.Protocol.ALERTMANAGER)
        .collect(
            Collectors.toMap(
                Notification::channel,
                notification -> notification,
                (first, _) -> first,
                LinkedHashMap::new));
  }

  private boolean isObsolete(Notification refresh, Map<String, Notification> firing) {
    Notification current = firing.get(refresh.channel());
    return deliveries.containsKey(refresh.channel())
        || (current == null
            ? refresh.status() == Notification.Status.FIRING
            : !current.equals(refresh));
  }

  private void scheduleRefresh(Notification notification, long delayMs) {
    pendingRefreshes.put(
        notification.channel(), new Delivery(notification, loop.monotonicMs() + delayMs));
  }

  private boolean isDue(Delivery delivery) {
    return delivery.nextAttemptMs <= loop.monotonicMs();
  }

  private boolean tryStartAttempt(Delivery delivery) {
    String environment = delivery.notification.incident().source().environment();
    if (busyChannels.size() >= MAX_IN_FLIGHT
        || inFlightByEnvironment.getOrDefault(environment, 0) >= MAX_IN_FLIGHT_PER_ENVIRONMENT
        || !busyChannels.add(delivery.notification.channel())) {
      return false;
    }
    inFlightByEnvironment.merge(environment, 1, Integer::sum);
    loop.onCompletion(
        sender.sendNotification(delivery.notification),
        _ -> finishAttempt(delivery, null),
        failure -> finishAttempt(delivery, failure));
    return true;
  }

  private void finishAttempt(Delivery delivery, @Nullable Throwable failure) {
    Notification notification = delivery.notification;
    busyChannels.remove(notification.channel());
    inFlightByEnvironment.computeIfPresent(
        notification.incident().source().environment(),
        (_, count) -> count == 1 ? null : count - 1);
    long elapsedMs = loop.monotonicMs() - delivery.startMs;
    delivery.isFinished =
        failure == null
            || failure instanceof InvalidInputException
            || elapsedMs > MAX_RETRY_DURATION_MS;
    delivery.nextAttemptMs =
        loop.monotonicMs() + Math.clamp(elapsedMs / 2, MIN_BACKOFF_MS, MAX_BACKOFF_MS);
    String outcome = failure == null ? "delivered" : delivery.isFinished ? "dropped" : "retried";
    meters.counter("baton.jobs.notifications", "outcome", outcome).increment();
    if (failure != null && delivery.isFinished) {
      LOG.warn("Dropped notification {}: {}", notification.id(), failure.getMessage());
    }
  }
}
