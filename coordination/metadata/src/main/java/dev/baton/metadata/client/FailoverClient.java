package dev.baton.metadata.client;

import dev.baton.common.Cancellable;
import dev.baton.common.Endpoint;
import dev.baton.common.EventLoop;
import dev.baton.common.UnavailableException;
import dev.baton.metadata.protocol.MetadataReply;
import dev.baton.metadata.protocol.MetadataRequest;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs idempotent operations on whichever controller answers. When the active one fails or is
 * silent, all are probed, and the first that reaches a quorum repeats the unfinished operations. A
 * controller holds a probe during an election, and the connections to all stay open, so a failover
 * needs no handshake. The loop owns the state.
 */
final class FailoverClient {
  private static final Logger LOG = LoggerFactory.getLogger(FailoverClient.class);
  private static final long MIN_REPLY_TIMEOUT_MS = MetadataRequest.Poll.MAX_WAIT_MS + 400;
  private static final long MAX_REPLY_TIMEOUT_MS = 3_000;
  private static final long TIMEOUT_DECAY_MS_PER_REPLY = 50;
  private static final long PROBE_TIMEOUT_MS = 4_000;
  private static final long PROBE_RETRY_DELAY_MS = 100;
  private static final long STANDBY_PROBE_INTERVAL_MS = 5_000;
  private static final long OPERATION_TIMEOUT_MS = 5_000;

  /** A client does not return to its preferred controller while a probe of it takes longer. */
  private static final long MAX_PREFERRED_PROBE_MS = 50;

  /** After this time an operation makes the client test its connection to the controller. */
  private static final long LATE_OPERATION_MS = 200;

  private static final long LATE_PROBE_MS = 150;

  /** A change repeats every unfinished operation. */
  private static final long MIN_CHANGE_INTERVAL_MS = 3_000;

  /** One prompt probe does not show that a link has stopped losing packets. */
  private static final long RETURN_DELAY_MS = 30_000;

  private record Operation<T>(
      Function<ControllerChannel, CompletableFuture<T>> attempt, CompletableFuture<T> result) {}

  private final List<Endpoint> controllers;
  private final ControllerTransport transport;
  private final EventLoop loop;
  private final Consumer<ControllerChannel> onActivation;
  private final Set<Operation<?>> unfinished = new LinkedHashSet<>();
  private final Set<Endpoint> probedControllers = new HashSet<>();

  /** Spreads the clients. The leader would win most probes. */
  private final Endpoint preferredController;

  private @Nullable ControllerChannel active;
  private long replyTimeoutMs = MIN_REPLY_TIMEOUT_MS;
  private long lastReplyMs;
  private boolean isTestingActive;
  private long nextChangeMs = Long.MIN_VALUE;
  private long nextReturnMs = Long.MIN_VALUE;
  private String lastFailure = "no reply";
  private boolean isClosed;
  private volatile boolean isConnected;

  FailoverClient(
      List<Endpoint> controllers,
      ControllerTransport transport,
      EventLoop loop,
      Consumer<ControllerChannel> onActivation) {
    this.controllers = List.copyOf(controllers);
    this.transport = transport;
    this.loop = loop;
    this.onActivation = onActivation;
    this.preferredController =
        controllers.get(ThreadLocalRandom.current().nextInt(controllers.size()));
    loop.execute(() -> {
      startSearch();
      checkReplyTimeout();
      probeStandbys();
    });
  }

  /** Runs {@code attempt} on each channel in turn until one gives a result. Any thread may call. */
  <T> CompletableFuture<T> runOperation(Function<ControllerChannel, CompletableFuture<T>> attempt) {
    Operation<T> operation = new Operation<>(attempt, new CompletableFuture<>());
    loop.execute(() -> {
      unfinished.add(operation);
      Cancellable timeout =
          loop.schedule(
              OPERATION_TIMEOUT_MS,
              () ->
                  failOperation(
                      operation,
                      "no quorum of the controllers " + controllers + " answers: " + lastFailure));
      Cancellable lateness =
          loop.schedule(LATE_OPERATION_MS, () -> testActiveController(operation));
      operation
          .result()
          .whenComplete((_, _) ->
              loop.execute(() -> {
                unfinished.remove(operation);
                timeout.cancel();
                lateness.cancel();
              }));
      if (active != null) {
        startAttempt(operation, active);
      }
    });
    return operation.result();
  }

  /** Any thread may call. */
  boolean isConnected() {
    return isConnected;
  }

  void close() {
    isClosed = true;
    closeActiveChannel();
    unfinished.forEach(operation -> failOperation(operation, "the metadata store is closed"));
  }

  private static void failOperation(Operation<?> operation, String message) {
    operation.result().completeExceptionally(new UnavailableException(message));
  }

  private <T> void startAttempt(Operation<T> operation, ControllerChannel channel) {
    if (operation.result().isDone()) {
      return;
    }
    loop.onCompletion(
        operation.attempt().apply(channel),
        operation.result()::complete,
        failure -> {
          if (channel.isOpen()) {
            operation.result().completeExceptionally(failure);
          }
        });
  }

  private void checkReplyTimeout() {
    long remainingMs = lastReplyMs + replyTimeoutMs - loop.monotonicMs();
    if (remainingMs <= 0) {
      startSearch();
    }
    loop.schedule(
        remainingMs <= 0 ? MIN_REPLY_TIMEOUT_MS : Math.min(remainingMs, MIN_REPLY_TIMEOUT_MS),
        this::checkReplyTimeout);
  }

  /** A connection that loses packets delivers replies too often to count as silent. */
  private void testActiveController(Operation<?> lateOperation) {
    if (lateOperation.result().isDone()) {
      return;
    }
    loop.schedule(LATE_OPERATION_MS, () -> testActiveController(lateOperation));
    if (active == null || isTestingActive || loop.monotonicMs() < nextChangeMs) {
      return;
    }
    isTestingActive = true;
    Endpoint tested = active.controller();
    CompletableFuture<MetadataReply> probe = sendProbe(tested, true);
    loop.onCompletion(probe, _ -> isTestingActive = false, _ -> isTestingActive = false);
    loop.schedule(LATE_PROBE_MS, () -> leaveLateController(tested, probe));
  }

  /** Changes to a controller that answers promptly while {@code probe} is still unanswered. */
  private void leaveLateController(Endpoint late, CompletableFuture<MetadataReply> probe) {
    if (probe.isDone() || !isActive(late) || !isConnected) {
      return;
    }
    loop.schedule(2 * LATE_PROBE_MS, () -> leaveLateController(late, probe));
    long sentMs = loop.monotonicMs();
    for (Endpoint other : controllers) {
      if (!other.equals(late)) {
        loop.onCompletion(
            sendProbe(other, true),
            _ -> {
              long nowMs = loop.monotonicMs();
              if (nowMs - sentMs <= MAX_PREFERRED_PROBE_MS && !probe.isDone() && isActive(late)) {
                nextChangeMs = nowMs + MIN_CHANGE_INTERVAL_MS;
                nextReturnMs = nowMs + RETURN_DELAY_MS;
                activateController(other);
              }
            },
            _ -> {});
      }
    }
  }

  private void startSearch() {
    isConnected = false;
    controllers.forEach(this::probeController);
  }

  /** Returns to the preferred controller, and reopens a broken connection to any other. */
  private void probeStandbys() {
    for (Endpoint controller : controllers) {
      if (!controller.equals(preferredController) || loop.monotonicMs() < nextReturnMs) {
        sendProbe(controller, false);
      } else if (!isActive(controller)) {
        probeController(controller);
      }
    }
    loop.schedule(STANDBY_PROBE_INTERVAL_MS, this::probeStandbys);
  }

  private void probeController(Endpoint controller) {
    if (!probedControllers.add(controller)) {
      return;
    }
    long sentMs = loop.monotonicMs();
    loop.onCompletion(
        sendProbe(controller, true),
        _ -> {
          probedControllers.remove(controller);
          boolean isPreferred =
              controller.equals(preferredController)
                  && loop.monotonicMs() - sentMs <= MAX_PREFERRED_PROBE_MS;
          if (!isConnected || (isPreferred && unfinished.isEmpty())) {
            activateController(controller);
          }
        },
        failure -> {
          lastFailure = String.valueOf(failure.getMessage());
          loop.schedule(
              PROBE_RETRY_DELAY_MS,
              () -> {
                probedControllers.remove(controller);
                if (!isConnected) {
                  probeController(controller);
                }
              });
        });
  }

  private CompletableFuture<MetadataReply> sendProbe(Endpoint controller, boolean needsQuorum) {
    return transport.callController(
        controller, new MetadataRequest.Read(List.of(), needsQuorum), PROBE_TIMEOUT_MS);
  }

  private void activateController(Endpoint controller) {
    if (active != null && !isConnected) {
      // Under overload every controller seems silent, and each change repeats the operations.
      replyTimeoutMs = Math.min(2 * replyTimeoutMs, MAX_REPLY_TIMEOUT_MS);
    }
    recordReply();
    if (isClosed || isActive(controller)) {
      return;
    }
    LOG.info("Connected to the controller at {}", controller);
    closeActiveChannel();
    ControllerChannel channel =
        new ControllerChannel(
            controller,
            transport,
            loop,
            this::recordReply,
            failure -> handleFailure(controller, failure));
    active = channel;
    unfinished.forEach(operation -> startAttempt(operation, channel));
    onActivation.accept(channel);
  }

  private void recordReply() {
    isConnected = true;
    lastReplyMs = loop.monotonicMs();
    replyTimeoutMs = Math.max(replyTimeoutMs - TIMEOUT_DECAY_MS_PER_REPLY, MIN_REPLY_TIMEOUT_MS);
  }

  private void handleFailure(Endpoint controller, Throwable failure) {
    lastFailure = String.valueOf(failure.getMessage());
    LOG.info("Lost the controller at {}: {}", controller, lastFailure);
    closeActiveChannel();
    isConnected = false;
    loop.schedule(
        PROBE_RETRY_DELAY_MS,
        () -> {
          if (!isConnected) {
            startSearch();
          }
        });
  }

  private boolean isActive(Endpoint controller) {
    return active != null && active.controller().equals(controller);
  }

  private void closeActiveChannel() {
    if (active != null) {
      active.close();
      active = null;
    }
  }
}
