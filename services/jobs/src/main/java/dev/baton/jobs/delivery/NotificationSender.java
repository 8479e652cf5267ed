package dev.baton.jobs.delivery;

import dev.baton.jobs.state.Notification;
import java.util.concurrent.CompletableFuture;

/** Makes single attempts to deliver notifications, without blocking. */
public interface NotificationSender {
  /**
   * Fails with {@code InvalidInputException} if no retry can succeed, with {@code
   * ConflictException} if the recipient refuses the URL or its credentials, and with any other
   * exception after a transient fault. Completes within seconds.
   */
  CompletableFuture<Void> sendNotification(Notification notification);
}
