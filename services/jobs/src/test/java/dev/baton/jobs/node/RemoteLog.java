package dev.baton.jobs.node;

import dev.baton.log.Batch;
import dev.baton.log.BatchId;
import dev.baton.log.Checkpoint;
import dev.baton.log.InMemoryPartitionedLog;
import dev.baton.log.LogMismatchException;
import dev.baton.log.PartitionCursor;
import dev.baton.log.PartitionedLog;
import dev.baton.log.Position;
import dev.baton.log.ReadResult;
import dev.baton.log.SequenceRange;
import dev.baton.log.simulation.SimulatedNetwork;
import dev.baton.log.simulation.SimulatedProcess;
import dev.baton.log.simulation.Simulation;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

/**
 * One process's view of an in-memory log across the simulated network. It cannot read what was
 * trimmed or abandoned.
 */
final class RemoteLog implements PartitionedLog {
  static final String HOST = "log";

  private final SimulatedProcess process;
  private final SimulatedProcess server;
  private final SimulatedNetwork network;
  private final InMemoryPartitionedLog log;
  private final IntFunction<Position> trimmedEnds;
  private final LongSupplier minReadDelayMs;
  private final LongSupplier appendDelayMs;
  private final Map<Integer, Checkpoint> gapEnds;
  private final BooleanSupplier isReadable;

  RemoteLog(
      SimulatedProcess process,
      SimulatedProcess server,
      SimulatedNetwork network,
      InMemoryPartitionedLog log,
      IntFunction<Position> trimmedEnds,
      LongSupplier minReadDelayMs,
      LongSupplier appendDelayMs,
      Map<Integer, Checkpoint> gapEnds,
      BooleanSupplier isReadable) {
    this.process = process;
    this.server = server;
    this.network = network;
    this.log = log;
    this.trimmedEnds = trimmedEnds;
    this.minReadDelayMs = minReadDelayMs;
    this.appendDelayMs = appendDelayMs;
    this.gapEnds = gapEnds;
    this.isReadable = isReadable;
  }

  @Override
  public CompletableFuture<Position> appendBatch(int partition, Batch batch, long timeoutMs) {
    long delayMs = appendDelayMs.getAsLong();
    return delayMs == 0
        ? sendBatch(partition, batch, timeoutMs)
        : awaitDelay(delayMs).thenCompose(_ -> sendBatch(partition, batch, timeoutMs));
  }

  private CompletableFuture<Void> awaitDelay(long delayMs) {
    return CompletableFuture.runAsync(() -> {}, task -> process.schedule(delayMs, task));
  }

  /** A duplicate gets a new ID, as if it had arrived after the deduplication window. */
  private CompletableFuture<Position> sendBatch(int partition, Batch batch, long timeoutMs) {
    return network.callWithDuplicates(
        process,
        HOST,
        timeoutMs,
        () ->
            log.appendBatch(
                partition,
                new Batch(
                    new BatchId(network.simulation().random().nextLong(), 0),
                    0,
                    batch.eventCount(),
                    batch.payload()),
                timeoutMs));
  }

  @Override
  public PartitionCursor openCursor(int partition, Checkpoint from) {
    return new Cursor(partition, from);
  }

  private final class Cursor implements PartitionCursor {
    private final int partition;
    private PartitionCursor source;
    private Checkpoint checkpoint;

    Cursor(int partition, Checkpoint from) {
      this.partition = partition;
      source = log.openCursor(partition, from);
      checkpoint = from;
    }

    @Override
    public CompletableFuture<ReadResult> readNext() {
      if (!isReadable.getAsBoolean()) {
        return awaitDelay(1_000).thenCompose(_ -> readNext());
      }
      if (checkpoint.position().compareTo(trimmedEnds.apply(partition)) < 0) {
        return CompletableFuture.failedFuture(
            new LogMismatchException("partition " + partition + " was trimmed"));
      }
      Simulation simulation = network.simulation();
      long delayMs =
          minReadDelayMs.getAsLong()
              + simulation.random().nextLong(simulation.drawBoolean(0.01) ? 2_000 : 100);
      return source
          .readNext()
          .thenApplyAsync(this::convertResult, task -> process.schedule(delayMs, task));
    }

    @Override
    public void close() {
      source.close();
    }

    private ReadResult convertResult(ReadResult result) {
      Checkpoint gapEnd = gapEnds.getOrDefault(partition, Checkpoint.START);
      if (checkpoint.sequence() < gapEnd.sequence()) {
        SequenceRange gap = new SequenceRange(checkpoint.sequence(), gapEnd.sequence());
        source.close();
        source = log.openCursor(partition, gapEnd);
        checkpoint = gapEnd;
        return new ReadResult(List.of(), List.of(), gapEnd, ReadResult.NEVER_FRESH, gap);
      }
      checkpoint = result.checkpoint();
      long freshAsOfMs =
          result.freshAsOfMs() == ReadResult.NEVER_FRESH
              ? ReadResult.NEVER_FRESH
              : result.freshAsOfMs() - server.monotonicMs() + process.monotonicMs();
      return new ReadResult(
          result.batches(), result.boundaries(), result.checkpoint(), freshAsOfMs);
    }
  }
}
