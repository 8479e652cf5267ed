package dev.baton.jobs.delivery;

import dev.baton.common.Backoff;
import dev.baton.common.EventLoop;
import dev.baton.common.InvalidInputException;
import dev.baton.jobs.rule.Recipient;
import dev.baton.jobs.state.Incident;
import dev.baton.jobs.state.JobRecord;
import dev.baton.jobs.state.Notification;
import dev.baton.jobs.state.RuleSet;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers the outbox at least once. The next notification of a channel is sent only after the
 * delivery of the previous one is in the log, so a successor repeats at most the latest.
 * Environments get requests round-robin. Confined to {@code loop}.
 */
public final class Dispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);
  private static final Backoff BACKOFF = new Backoff(500, 30_000);
  private static final long MAX_RETRY_DURATION_MS = Duration.ofDays(1).toMillis();
  private static final long ALERTMANAGER_REFRESH_INTERVAL_MS = 60_000;

  private record QueueCursor(DeliveryQueue queue, Iterator<Delivery> due) {}

  private final EventLoop loop;
  private final NotificationSender sender;
  private final int maxRequestCount;
  private final MeterRegistry meters;

  /** The least recently served first. */
  private final SequencedMap<String, DeliveryQueue> queuesByEnvironment = new LinkedHashMap<>();

  private int requestCount;
  private long nextRefreshMs = Long.MIN_VALUE;

  public Dispatcher(
      EventLoop loop, NotificationSender sender, int maxRequestCount, MeterRegistry meters) {
    this.loop = loop;
    this.sender = sender;
    this.maxRequestCount = maxRequestCount;
    this.meters = meters;
  }

  /**
   * Starts the attempts that are due, and returns the record that removes the finished deliveries
   * from the outbox. {@code rules} must be fresh.
   */
  public Optional<JobRecord> dispatchNotifications(RuleSet rules) {
    long nowMs = loop.monotonicMs();
    rules.outbox().environments().forEach(this::getQueue);
    if (nowMs >= nextRefreshMs) {
      nextRefreshMs = nowMs + ALERTMANAGER_REFRESH_INTERVAL_MS;
      // Alertmanager forgets an alert when it restarts, and resolves one that is not repeated.
      for (Incident incident : rules.listIncidents()) {
        Notification.createAll(incident, Notification.Status.FIRING, incident.startSecond())
            .forEach(notification -> scheduleRefresh(notification, nowMs));
      }
    }
    Deque<QueueCursor> cursors = new ArrayDeque<>();
    Map<String, String> finishedIds = new LinkedHashMap<>();
    queuesByEnvironment.forEach((environment, queue) -> {
      queue.updateDeliveries(rules.outbox(), environment, nowMs);
      queue
          .streamFinished()
          .forEach(delivery ->
              finishedIds.put(
                  rules.outbox().getChannel(delivery.notification), delivery.notification.id()));
      cursors.add(new QueueCursor(queue, queue.listDue(nowMs, rules::isCurrent).iterator()));
    });
    startAttempts(cursors);
    queuesByEnvironment.values().removeIf(DeliveryQueue::isEmpty);
    return finishedIds.isEmpty()
        ? Optional.empty()
        : Optional.of(new JobRecord.Deliveries(finishedIds));
  }

  /** A quarter of the requests is only for environments that have none in flight. */
  private void startAttempts(Deque<QueueCursor> cursors) {
    while (!cursors.isEmpty() && requestCount < maxRequestCount) {
      QueueCursor cursor = cursors.removeFirst();
      while (cursor.due().hasNext()) {
        Delivery delivery = cursor.due().next();
        if (cursor.queue().tryAcquireRequest(delivery, maxRequestCount * 3 / 4 - requestCount)) {
          startAttempt(cursor.queue(), delivery);
          cursors.addLast(cursor);
          break;
        }
      }
    }
  }

  private void startAttempt(DeliveryQueue queue, Delivery delivery) {
    requestCount++;
    delivery.attemptCount++;
    queuesByEnvironment.putLast(delivery.notification.incident().source().environment(), queue);
    loop.onCompletion(
        sender.sendNotification(delivery.notification),
        _ -> finishAttempt(queue, delivery, null),
        failure -> finishAttempt(queue, delivery, failure));
  }

  private void finishAttempt(DeliveryQueue queue, Delivery delivery, @Nullable Throwable failure) {
    requestCount--;
    queue.releaseRequest(delivery);
    Notification notification = delivery.notification;
    long nowMs = loop.monotonicMs();
    delivery.isFinished =
        failure == null
            || failure instanceof InvalidInputException
            || nowMs - delivery.startMs > MAX_RETRY_DURATION_MS;
    delivery.nextAttemptMs = nowMs + BACKOFF.computeDelayMs(delivery.attemptCount);
    if (delivery.isFinished
        && !delivery.isRefresh
        && notification.status() == Notification.Status.RESOLVED) {
      // A delayed request of a former coordinator may still make the alert fire again.
      scheduleRefresh(notification, nowMs + ALERTMANAGER_REFRESH_INTERVAL_MS);
    }
    String outcome = failure == null ? "delivered" : delivery.isFinished ? "dropped" : "retried";
    meters.counter("baton.jobs.notifications", "outcome", outcome).increment();
    if (failure != null && delivery.isFinished) {
      LOG.warn("Dropped notification {}: {}", notification.id(), failure.getMessage());
    }
  }

  private void scheduleRefresh(Notification notification, long dueMs) {
    if (notification.recipient().type() == Recipient.Protocol.ALERTMANAGER) {
      getQueue(notification.incident().source().environment()).scheduleRefresh(notification, dueMs);
    }
  }

  private DeliveryQueue getQueue(String environment) {
    return queuesByEnvironment.computeIfAbsent(environment, _ -> new DeliveryQueue());
  }
}
