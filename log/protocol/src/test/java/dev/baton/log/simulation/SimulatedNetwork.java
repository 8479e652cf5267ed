package dev.baton.log.simulation;

import dev.baton.common.Cancellable;
import dev.baton.common.Futures;
import dev.baton.common.UnavailableException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Carries messages between named hosts with a delay of 1 to 3 ms, in order on each link. Under a
 * fault rate it also loses them and stalls links, and it may duplicate the requests of a call.
 */
public final class SimulatedNetwork {
  private static final int MAX_STALL_MS = 3_000;

  private static final int HEADER_BYTES = 100;

  /** Learns of each message when it is sent. */
  public interface TrafficListener {
    void recordMessage(String source, String target, int payloadBytes);
  }

  private record Link(String source, String target) {}

  private final Simulation simulation;
  private final Map<Link, Long> lastArrivalsMs = new HashMap<>();
  private final Map<Link, Long> stallEndsMs = new HashMap<>();
  private final Set<Link> cutLinks = new HashSet<>();
  private final List<Impairment> impairments = new ArrayList<>();
  private final Map<String, Integer> maxPayloadBytesByTarget = new HashMap<>();
  private double faultRate;
  private TrafficListener trafficListener = (_, _, _) -> {};
  private Consumer<String> sendListener = _ -> {};

  public SimulatedNetwork(Simulation simulation) {
    this.simulation = simulation;
  }

  public Simulation simulation() {
    return simulation;
  }

  /** Sets the probability of each of loss, a stall and duplication, per message. */
  public void setFaultRate(double faultRate) {
    this.faultRate = faultRate;
  }

  /**
   * Calls {@code listener} with the source of each message, so that a fault can follow any step.
   */
  public void setSendListener(Consumer<String> listener) {
    sendListener = listener;
  }

  public void setTrafficListener(TrafficListener listener) {
    trafficListener = listener;
  }

  /** Loses what {@code source} sends to {@code target}; the opposite direction still works. */
  public void cutLink(String source, String target) {
    cutLinks.add(new Link(source, target));
  }

  /**
   * Delays what {@code source} sends to {@code target} until {@code durationMs} from now, as TCP
   * does during a short cut.
   */
  public void stallLink(String source, String target, long durationMs) {
    lastArrivalsMs.merge(new Link(source, target), simulation.nowMs() + durationMs, Math::max);
    if (durationMs > 0) {
      stallEndsMs.merge(new Link(source, target), simulation.nowMs() + durationMs, Math::max);
    }
  }

  public boolean hasStalledAnyLink() {
    return !stallEndsMs.isEmpty();
  }

  /** Returns a count that rises while {@link #stallLink} delays either direction. */
  public long countRetransmissions(String source, String target) {
    return Math.min(
        simulation.nowMs(),
        Math.max(
            stallEndsMs.getOrDefault(new Link(source, target), 0L),
            stallEndsMs.getOrDefault(new Link(target, source), 0L)));
  }

  public void addImpairment(Impairment impairment) {
    impairments.add(impairment);
  }

  /** Loses the larger messages from other hosts to {@code target}, as a wrong MTU does. */
  public void dropLargeMessages(String target, int maxPayloadBytes) {
    maxPayloadBytesByTarget.put(target, maxPayloadBytes);
  }

  public void healLinks() {
    cutLinks.clear();
  }

  /** Runs {@code delivery} after a delay, unless the message is lost. Returns false if it is. */
  public boolean sendMessage(String source, String target, Runnable delivery) {
    return sendMessage(source, target, 0, delivery);
  }

  private boolean sendMessage(String source, String target, int payloadBytes, Runnable delivery) {
    Link link = new Link(source, target);
    boolean isTooLarge =
        !source.equals(target)
            && payloadBytes > maxPayloadBytesByTarget.getOrDefault(target, Integer.MAX_VALUE);
    boolean isDelivered =
        !isTooLarge && !cutLinks.contains(link) && !simulation.drawBoolean(faultRate);
    if (isDelivered) {
      long delayMs =
          1 + simulation.random().nextLong(simulation.drawBoolean(faultRate) ? MAX_STALL_MS : 3);
      long departureMs = simulation.nowMs();
      for (Impairment impairment : impairments) {
        departureMs =
            impairment.delayMessage(source, target, HEADER_BYTES + payloadBytes, departureMs);
      }
      long arrivalMs = lastArrivalsMs.merge(link, departureMs + delayMs, Math::max);
      simulation.schedule(arrivalMs - simulation.nowMs(), delivery);
    }
    trafficListener.recordMessage(source, target, payloadBytes);
    sendListener.accept(source);
    return isDelivered;
  }

  /**
   * Runs {@code handler} at most once on {@code target}, and completes on {@code caller}: with the
   * handler's result, or as unavailable after {@code timeoutMs}, when the outcome is unknown.
   */
  public <T> CompletableFuture<T> call(
      SimulatedProcess caller,
      String target,
      long timeoutMs,
      Supplier<CompletableFuture<T>> handler) {
    return call(caller, target, 0, timeoutMs, handler);
  }

  /** Like {@link #call}, for a request whose size counts against a limited bandwidth. */
  public <T> CompletableFuture<T> call(
      SimulatedProcess caller,
      String target,
      int requestBytes,
      long timeoutMs,
      Supplier<CompletableFuture<T>> handler) {
    CompletableFuture<T> result = new CompletableFuture<>();
    if (caller.isCrashed()) {
      return result;
    }
    Cancellable timeout =
        caller.schedule(
            timeoutMs,
            () ->
                result.completeExceptionally(
                    new UnavailableException("call to " + target + " timed out")));
    BiConsumer<T, Throwable> sendReply =
        (value, failure) ->
            sendMessage(
                target,
                caller.name(),
                value instanceof byte[] bytes ? bytes.length : 0,
                () ->
                    caller.execute(() -> {
                      timeout.cancel();
                      if (failure == null) {
                        result.complete(value);
                      } else {
                        result.completeExceptionally(Futures.unwrapCause(failure));
                      }
                    }));
    sendMessage(caller.name(), target, requestBytes, () -> handler.get().whenComplete(sendReply));
    return result;
  }

  /** Like {@link #call}, but under a fault rate {@code handler} may run again, seconds later. */
  public <T> CompletableFuture<T> callWithDuplicates(
      SimulatedProcess caller,
      String target,
      long timeoutMs,
      Supplier<CompletableFuture<T>> handler) {
    return callWithDuplicates(caller, target, 0, timeoutMs, handler);
  }

  public <T> CompletableFuture<T> callWithDuplicates(
      SimulatedProcess caller,
      String target,
      int requestBytes,
      long timeoutMs,
      Supplier<CompletableFuture<T>> handler) {
    return call(
        caller,
        target,
        requestBytes,
        timeoutMs,
        () -> {
          if (simulation.drawBoolean(faultRate)) {
            simulation.schedule(
                simulation.random().nextLong(MAX_STALL_MS),
                () -> {
                  var _ = handler.get();
                });
          }
          return handler.get();
        });
  }
}
