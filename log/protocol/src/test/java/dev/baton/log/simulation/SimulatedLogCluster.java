package dev.baton.log.simulation;

import dev.baton.common.UnavailableException;
import dev.baton.log.segment.Availability;
import dev.baton.log.segment.HealthCheck;
import dev.baton.log.segment.InMemorySegmentStore;
import dev.baton.log.segment.SegmentAppender;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentReader;
import dev.baton.log.segment.SegmentRecord;
import dev.baton.log.segment.SegmentStore;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A log cluster behind the simulated network that is as weak as {@link SegmentStore} permits:
 * offsets have gaps, outcomes may be unknown, fences may arrive late or twice, and the confirmed
 * end of an open segment lags by one append.
 */
public final class SimulatedLogCluster {
  private static final long TIMEOUT_MS = 2_000;
  private static final long SLOW_APPEND_MS = 6_000;
  private static final int COPY_COUNT = 3;

  /** A fault of the cluster's servers. */
  public enum Fault {
    NONE,
    /** Every call fails at once. */
    DEAD,
    /** Calls take effect once the fault ends, also those that have timed out. */
    FROZEN,
    /** Calls take effect, and get no reply. */
    MUTE,
    /** Appends fail. */
    FULL,
    /** Appends take effect after their timeout, and all servers answer probes. */
    SLOW,
    /** One zone is down, and only probes are answered until its failover ends. */
    FAILOVER
  }

  private enum CallKind {
    APPEND,
    PROBE,
    OTHER
  }

  private final SimulatedNetwork network;
  private final String name;
  private final InMemorySegmentStore store;
  private final Map<SegmentId, Long> visibleEnds = new HashMap<>();
  private Fault fault = Fault.NONE;
  private final Queue<Runnable> deferredOperations = new ArrayDeque<>();

  /** Creates a cluster whose host on {@code network} is called {@code name}. */
  public SimulatedLogCluster(SimulatedNetwork network, String name) {
    this.network = network;
    this.name = name;
    this.store = new InMemorySegmentStore(() -> network.simulation().drawBoolean(0.1) ? 3 : 0);
  }

  /** Returns the cluster's contents, without the network. */
  public InMemorySegmentStore store() {
    return store;
  }

  public SegmentStore connect(SimulatedProcess process) {
    return new Client(process);
  }

  public void setFault(Fault newFault) {
    fault = newFault;
    while (!deferredOperations.isEmpty()) {
      deferredOperations.remove().run();
    }
  }

  private <T> CompletableFuture<T> runOperation(
      CallKind kind, Supplier<CompletableFuture<T>> operation) {
    return switch (fault) {
      case NONE -> operation.get();
      case DEAD -> CompletableFuture.failedFuture(new UnavailableException(name + " is down"));
      case FROZEN -> runAfterFault(operation);
      case MUTE -> operation.get().handle((_, _) -> 0).thenCompose(_ -> new CompletableFuture<>());
      case FULL ->
          kind == CallKind.APPEND
              ? CompletableFuture.failedFuture(new UnavailableException(name + " is full"))
              : operation.get();
      case SLOW ->
          kind == CallKind.APPEND
              ? runLater(task -> network.simulation().schedule(SLOW_APPEND_MS, task), operation)
              : operation.get();
      case FAILOVER -> kind == CallKind.PROBE ? operation.get() : runAfterFault(operation);
    };
  }

  private <T> CompletableFuture<T> runAfterFault(Supplier<CompletableFuture<T>> operation) {
    return runLater(deferredOperations::add, operation);
  }

  private static <T> CompletableFuture<T> runLater(
      Executor executor, Supplier<CompletableFuture<T>> operation) {
    return CompletableFuture.supplyAsync(operation, executor).thenCompose(Function.identity());
  }

  private CompletableFuture<Long> sealSegment(SegmentId id) {
    return store
        .fenceSegment(id)
        .thenApply(end -> {
          visibleEnds.put(id, end);
          return end;
        });
  }

  private final class Client implements SegmentStore {
    private final SimulatedProcess process;

    Client(SimulatedProcess process) {
      this.process = process;
    }

    @Override
    public CompletableFuture<SegmentAppender> createSegment(SegmentId id) {
      return call(() -> store.createSegment(id))
          .thenApply(stored -> new Appender(this, id, stored));
    }

    @Override
    public CompletableFuture<Long> fenceSegment(SegmentId id) {
      return network.callWithDuplicates(
          process, name, TIMEOUT_MS, () -> runOperation(CallKind.OTHER, () -> sealSegment(id)));
    }

    @Override
    public SegmentReader openReader(SegmentId id) {
      return new Reader(this, id);
    }

    @Override
    public CompletableFuture<Void> trimSegment(SegmentId id, long offset) {
      return call(() -> store.trimSegment(id, offset));
    }

    @Override
    public CompletableFuture<Void> deleteSegment(SegmentId id) {
      return call(() -> store.deleteSegment(id));
    }

    @Override
    public CompletableFuture<List<SegmentId>> listSegments() {
      return call(store::listSegments);
    }

    @Override
    public CompletableFuture<Availability> probeServers(long timeoutMs) {
      return call(
          CallKind.PROBE,
          0,
          timeoutMs,
          () ->
              CompletableFuture.completedFuture(
                  fault == Fault.FAILOVER ? Availability.QUORUM : Availability.ALL_SERVERS));
    }

    @Override
    public CompletableFuture<List<HealthCheck>> checkHealth() {
      return call(store::checkHealth);
    }

    @Override
    public void close() {}

    <T> CompletableFuture<T> call(Supplier<CompletableFuture<T>> operation) {
      return call(CallKind.OTHER, 0, TIMEOUT_MS, operation);
    }

    <T> CompletableFuture<T> call(
        CallKind kind, int requestBytes, long timeoutMs, Supplier<CompletableFuture<T>> operation) {
      return network.call(
          process, name, requestBytes, timeoutMs, () -> runOperation(kind, operation));
    }
  }

  private final class Appender implements SegmentAppender {
    private final Client client;
    private final SegmentId id;
    private final SegmentAppender stored;
    private CompletableFuture<Long> lastAppend = CompletableFuture.completedFuture(-1L);
    private long confirmedEnd;
    private int sentCount;
    private int receivedCount;

    Appender(Client client, SegmentId id, SegmentAppender stored) {
      this.client = client;
      this.id = id;
      this.stored = stored;
    }

    @Override
    public CompletableFuture<Long> appendRecord(byte[] record) {
      int index = sentCount++;
      long endWhenSent = confirmedEnd;
      CompletableFuture<Long> reply =
          client.call(
              CallKind.APPEND,
              COPY_COUNT * record.length,
              TIMEOUT_MS,
              () -> {
                if (index != receivedCount) {
                  return CompletableFuture.failedFuture(
                      new UnavailableException("an earlier append was lost"));
                }
                receivedCount++;
                visibleEnds.merge(id, endWhenSent, Math::max);
                return stored.appendRecord(record);
              });
      lastAppend =
          lastAppend
              .thenCompose(_ -> reply)
              .thenApply(offset -> {
                confirmedEnd = offset + 1;
                return offset;
              });
      return lastAppend;
    }

    @Override
    public CompletableFuture<Void> closeSegment() {
      return lastAppend
          .exceptionally(_ -> -1L)
          .thenCompose(_ -> client.call(() -> sealSegment(id)))
          .thenRun(() -> {});
    }
  }

  private final class Reader implements SegmentReader {
    private final Client client;
    private final SegmentId id;

    Reader(Client client, SegmentId id) {
      this.client = client;
      this.id = id;
    }

    @Override
    public CompletableFuture<List<SegmentRecord>> readRecords(
        long fromOffset, long endOffset, int maxBytes) {
      int limit = network.simulation().drawBoolean(0.3) ? 1 : maxBytes;
      return client.call(() -> store.openReader(id).readRecords(fromOffset, endOffset, limit));
    }

    @Override
    public boolean prefersConcurrentReads() {
      return true;
    }

    @Override
    public CompletableFuture<Long> readConfirmedEnd(long knownEnd) {
      return client.call(() ->
          store
              .openReader(id)
              .readConfirmedEnd(knownEnd)
              .thenApply(_ -> Math.max(knownEnd, visibleEnds.getOrDefault(id, 0L))));
    }

    @Override
    public void close() {}
  }
}
