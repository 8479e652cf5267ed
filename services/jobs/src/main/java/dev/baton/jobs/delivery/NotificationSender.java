package dev.baton.jobs.delivery;

import dev.baton.jobs.state.Notification;
import java.util.concurrent.CompletableFuture;

/** Makes single attempts to deliver notifications, without blocking. */
public interface NotificationSender {
  /**
   * Fails with {@code InvalidInputException} if no retry can succeed, and with any other exception
   * if one may. Completes within seconds.
   */
  CompletableFuture<Void> sendNotification(Notification notification);
}
