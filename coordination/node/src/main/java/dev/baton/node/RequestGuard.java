package dev.baton.node;

import dev.baton.common.Futures;
import dev.baton.common.PeriodicTask;
import dev.baton.common.Service;
import dev.baton.common.UnavailableException;
import dev.baton.metadata.CommitGuard;
import dev.baton.transport.http.ClientIdentifier;
import dev.baton.transport.http.HttpRequest;
import dev.baton.transport.http.HttpResponse;
import dev.baton.transport.http.HttpRouter;
import dev.baton.transport.http.StreamingHandler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Lets a request change the metadata only while its client is connected. A client that has timed
 * out repeats the request on another node and goes on, so a late execution would undo or delete
 * what it did next. Thread-safe.
 */
public final class RequestGuard implements Service {
  private static final long SAMPLE_INTERVAL_MS = 200;

  /** A longer interval between two samples is a pause of this process. */
  private static final long MIN_PAUSE_MS = 700;

  /** The time in which the network threads read the disconnections that arrived during a pause. */
  private static final long RESUME_DELAY_MS = 1_000;

  private final LongSupplier monotonicClockMs;
  private final PeriodicTask sampler;
  private long sampleTimeMs;
  private long delayEndMs;

  public RequestGuard(LongSupplier monotonicClockMs) {
    this.monotonicClockMs = monotonicClockMs;
    sampleTimeMs = monotonicClockMs.getAsLong();
    delayEndMs = sampleTimeMs;
    sampler =
        new PeriodicTask("pause-detection", SAMPLE_INTERVAL_MS, () -> true, this::computeDelayMs);
  }

  /**
   * Runs {@code handler}, or throws {@link UnavailableException} before it changes anything.
   * Blocks.
   */
  public <T> T handleRequest(HttpRequest request, Function<HttpRequest, T> handler) {
    CompletableFuture<Void> abandonment = request.abandonment().toCompletableFuture();
    // This also covers a handler that commits on another thread.
    Futures.awaitResult(checkConnection(abandonment));
    return CommitGuard.runAction(() -> checkConnection(abandonment), () -> handler.apply(request));
  }

  /** Returns a view of {@code router} that guards its blocking routes, except for {@code GET}. */
  public HttpRouter wrapRouter(HttpRouter router) {
    return new HttpRouter() {
      @Override
      public void addRoute(
          String method, String pathPattern, Function<HttpRequest, HttpResponse> handler) {
        router.addRoute(
            method,
            pathPattern,
            method.equals("GET") ? handler : request -> handleRequest(request, handler));
      }

      @Override
      public void addStreamingRoute(String method, String pathPattern, StreamingHandler handler) {
        router.addStreamingRoute(method, pathPattern, handler);
      }

      @Override
      public void addClientIdentifier(ClientIdentifier identifier) {
        router.addClientIdentifier(identifier);
      }
    };
  }

  @Override
  public void close() {
    sampler.close();
  }

  private CompletableFuture<Void> checkConnection(CompletableFuture<Void> abandonment) {
    long delayMs = computeDelayMs();
    if (abandonment.isDone()) {
      return CompletableFuture.failedFuture(
          new UnavailableException("the client disconnected before its request took effect"));
    }
    return delayMs == 0
        ? CompletableFuture.allOf()
        : abandonment
            .copy()
            .completeOnTimeout(null, delayMs, TimeUnit.MILLISECONDS)
            .thenCompose(_ -> checkConnection(abandonment));
  }

  /** Takes a sample, and returns for how long a disconnection may still be unread. */
  private synchronized long computeDelayMs() {
    long nowMs = monotonicClockMs.getAsLong();
    if (nowMs - sampleTimeMs > MIN_PAUSE_MS) {
      delayEndMs = nowMs + RESUME_DELAY_MS;
    }
    sampleTimeMs = nowMs;
    return Math.max(0, delayEndMs - nowMs);
  }
}
