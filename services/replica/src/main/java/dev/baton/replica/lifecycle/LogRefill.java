package dev.baton.replica.lifecycle;

import dev.baton.common.UnavailableException;
import dev.baton.log.Checkpoint;
import dev.baton.log.LogMismatchException;
import dev.baton.log.PartitionCursor;
import dev.baton.log.ReadResult;
import dev.baton.replica.file.ShardFiles;
import dev.baton.replica.file.ShardRepair;
import java.util.concurrent.CompletableFuture;

/** Reads a replica's missing events again from the log. Confined to the loop. */
final class LogRefill {
  private final ReplicaContext context;
  private final ShardFiles files;
  private final PartitionCursor cursor;
  private final CompletableFuture<Void> finished = new CompletableFuture<>();
  private Checkpoint checkpoint;
  private int idleReadCount;

  private LogRefill(ReplicaContext context, ShardFiles files, Checkpoint logStart) {
    this.context = context;
    this.files = files;
    this.checkpoint = logStart;
    this.cursor = context.log().openCursor(files.partition(), logStart);
  }

  /** Completes once the log has no more of the missing events, and fails if it does not answer. */
  static CompletableFuture<Void> refillFiles(
      ReplicaContext context, ShardFiles files, Checkpoint logStart) {
    if (!lacksEventsAfter(files, logStart)) {
      return CompletableFuture.completedFuture(null);
    }
    LogRefill refill = new LogRefill(context, files, logStart);
    context.budget().enqueueBacklogRead(refill::startRead);
    return refill.finished.whenComplete((_, _) -> refill.cursor.close());
  }

  private static boolean lacksEventsAfter(ShardFiles files, Checkpoint start) {
    return files.findManifest().stream()
        .flatMap(manifest -> manifest.missing().stream())
        .anyMatch(range -> range.endSequence() > start.sequence());
  }

  private CompletableFuture<?> startRead() {
    CompletableFuture<ReadResult> step =
        cursor
            .readNext()
            .thenCompose(result ->
                DiskTask.submitTask(
                        context.runtime().diskExecutor(),
                        () ->
                            new ShardRepair(files)
                                .insertBlocks(
                                    UnflushedBatches.startAt(checkpoint)
                                        .appendResult(result)
                                        .listBlocks(),
                                    context.clock().getArrivalTimeMs()))
                    .thenApply(_ -> result));
    context
        .loop()
        .onCompletion(
            step,
            this::continueAfter,
            failure -> {
              if (failure instanceof LogMismatchException) {
                finished.complete(null);
              } else {
                finished.completeExceptionally(failure);
              }
            });
    return step;
  }

  private void continueAfter(ReadResult result) {
    idleReadCount = result.checkpoint().equals(checkpoint) ? idleReadCount + 1 : 0;
    checkpoint = result.checkpoint();
    if (!lacksEventsAfter(files, checkpoint)) {
      finished.complete(null);
    } else if (idleReadCount >= LogTailer.MAX_IDLE_READ_COUNT) {
      finished.completeExceptionally(
          new UnavailableException(
              "the log does not supply the missing events from sequence " + checkpoint.sequence()));
    } else {
      context.budget().enqueueBacklogRead(this::startRead);
    }
  }
}
