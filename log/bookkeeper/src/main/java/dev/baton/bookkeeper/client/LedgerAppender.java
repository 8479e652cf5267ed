package dev.baton.bookkeeper.client;

import dev.baton.common.Futures;
import dev.baton.common.ThreadEventLoop;
import dev.baton.common.UnavailableException;
import dev.baton.log.segment.SegmentAppender;
import dev.baton.log.segment.SegmentId;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.apache.bookkeeper.client.api.WriteAdvHandle;
import org.jspecify.annotations.Nullable;

/**
 * Appends a segment's records to its ledger. Its state belongs to the ledger's thread in
 * BookKeeper's client.
 */
final class LedgerAppender implements SegmentAppender {
  private final SegmentId id;
  private final WriteAdvHandle ledger;
  private final SendWindow window;
  private final BooleanSupplier isEnsembleUnchanged;
  private final Executor ledgerThread;
  private long nextOffset;
  private CompletableFuture<Long> lastAppend = CompletableFuture.completedFuture(0L);
  private boolean isClosing;
  private @Nullable UnavailableException failure;

  LedgerAppender(
      SegmentId id,
      WriteAdvHandle ledger,
      SendWindow window,
      BooleanSupplier isEnsembleUnchanged,
      Executor ledgerThread) {
    this.id = id;
    this.ledger = ledger;
    this.window = window;
    this.isEnsembleUnchanged = isEnsembleUnchanged;
    this.ledgerThread = ledgerThread;
  }

  @Override
  public CompletableFuture<Long> appendRecord(byte[] record) {

    CompletableFuture<Long> result = new CompletableFuture<>();
    ledgerThread.execute(() -> {
      if (isClosing) {
        result.completeExceptionally(new UnavailableException("segment " + id + " is closed"));
      } else {
        lastAppend = result;
        window.submitAppend(record.length, () -> sendRecord(record, result));
      }
    });
    return result;
  }

  @Override
  public CompletableFuture<Void> closeSegment() {
    return CompletableFuture.supplyAsync(
            () -> {
              isClosing = true;
              return lastAppend;
            },
            ledgerThread)
        .thenCompose(append -> append.exceptionally(_ -> 0L))
        .thenCompose(_ -> ledger.closeAsync())
        .exceptionallyCompose(cause -> LedgerStore.translateFailure("close", id, cause));
  }

  /** The three connections share this copy, and BookKeeper releases it. Each would make its own. */
  private static ByteBuf copyToDirectMemory(byte[] record) {
    return ByteBufAllocator.DEFAULT.directBuffer(record.length).writeBytes(record);
  }

  private void sendRecord(byte[] record, CompletableFuture<Long> result) {
    long deadlineMs = ThreadEventLoop.readMonotonicMs() + BookieConnections.APPEND_TIMEOUT_MS;
    CompletableFuture<Long> write =
        failure == null
            ? ledger.writeAsync(nextOffset++, copyToDirectMemory(record))
            : CompletableFuture.failedFuture(failure);
    write.whenCompleteAsync(
        (offset, cause) -> {
          // BookKeeper checks its timeout periodically, so it can
          // confirm an append after a long pause.
          if (failure == null
              && (cause != null || ThreadEventLoop.readMonotonicMs() > deadlineMs)) {
            failure =
                new UnavailableException(
                    "cannot append to segment %s: %s"
                        .formatted(
                            id,
                            cause == null ? "timed out" : Futures.unwrapCause(cause).getMessage()));
          }
          // A replaced process's ack must not count, and only a new segment regains a third copy.
          if (failure == null && !isEnsembleUnchanged.getAsBoolean()) {
            failure =
                new UnavailableException(
                    "a log server of segment " + id + " was replaced or removed");
          }
          window.releaseBytes(record.length);
          if (failure == null) {
            result.complete(offset);
          } else {
            result.completeExceptionally(failure);
          }
        },
        ledgerThread);
  }
}
