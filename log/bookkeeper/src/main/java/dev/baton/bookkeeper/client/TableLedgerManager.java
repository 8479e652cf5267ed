package dev.baton.bookkeeper.client;

import static java.util.Objects.requireNonNull;

import dev.baton.bookkeeper.metadata.LedgerRecord;
import dev.baton.common.ConflictException;
import dev.baton.common.Futures;
import dev.baton.common.Json;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.Table;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.DigestType;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.LedgerMetadataListener;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.Processor;
import org.apache.bookkeeper.versioning.LongVersion;
import org.apache.bookkeeper.versioning.Version;
import org.apache.bookkeeper.versioning.Versioned;
import org.apache.zookeeper.AsyncCallback.VoidCallback;

/**
 * Stores the metadata of BookKeeper's client as {@link LedgerRecord}s. It supports what creating,
 * closing and recovering a ledger need. The record travels through the client as custom metadata.
 */
final class TableLedgerManager implements LedgerManager {
  private static final String RECORD_KEY = "record";

  private final MetadataStore store;
  private final Table<LedgerRecord> table;

  TableLedgerManager(MetadataStore store, Table<LedgerRecord> table) {
    this.store = store;
    this.table = table;
  }

  static Map<String, byte[]> toCustomMetadata(LedgerRecord ledger) {
    return Map.of(RECORD_KEY, Json.toBytes(ledger));
  }

  static LedgerRecord fromCustomMetadata(Map<String, byte[]> customMetadata) {
    return Json.parse(requireNonNull(customMetadata.get(RECORD_KEY)), LedgerRecord.class);
  }

  static List<BookieId> toEnsemble(LedgerRecord ledger) {
    return ledger.bookies().stream().map(BookieId::parse).toList();
  }

  @Override
  public CompletableFuture<Versioned<LedgerMetadata>> createLedgerMetadata(
      long ledgerId, LedgerMetadata metadata) {
    return writeLedgerMetadata(
        ledgerId, metadata, new LongVersion(dev.baton.common.Versioned.ABSENT));
  }

  @Override
  public CompletableFuture<Versioned<LedgerMetadata>> readLedgerMetadata(long ledgerId) {
    return store
        .readEntry(table, LedgerRecord.toKey(ledgerId))
        .exceptionallyCompose(TableLedgerManager::translateFailure)
        .thenCompose(entry ->
            entry.isPresent()
                ? CompletableFuture.completedFuture(
                    new Versioned<>(
                        toMetadata(entry.get().value()), new LongVersion(entry.get().version())))
                : CompletableFuture.failedFuture(
                    new BKException.BKNoSuchLedgerExistsOnMetadataServerException()));
  }

  @Override
  public CompletableFuture<Versioned<LedgerMetadata>> writeLedgerMetadata(
      long ledgerId, LedgerMetadata metadata, Version currentVersion) {
    LedgerRecord ledger =
        fromCustomMetadata(metadata.getCustomMetadata())
            .withState(metadata.getState(), metadata.getLastEntryId() + 1, metadata.getLength());
    long expectedVersion = ((LongVersion) currentVersion).getLongVersion();
    // The client retries a conflict only if the exception has no CompletionException around it.
    CompletableFuture<Versioned<LedgerMetadata>> result = new CompletableFuture<>();
    store
        .commit(List.of(table.put(LedgerRecord.toKey(ledgerId), ledger, expectedVersion)))
        .exceptionallyCompose(TableLedgerManager::translateFailure)
        .whenComplete((version, failure) -> {
          if (failure == null) {
            result.complete(new Versioned<>(metadata, new LongVersion(version)));
          } else {
            result.completeExceptionally(Futures.unwrapCause(failure));
          }
        });
    return result;
  }

  @Override
  public void registerLedgerMetadataListener(long ledgerId, LedgerMetadataListener listener) {}

  @Override
  public void unregisterLedgerMetadataListener(long ledgerId, LedgerMetadataListener listener) {}

  @Override
  public CompletableFuture<Void> removeLedgerMetadata(long ledgerId, Version version) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void asyncProcessLedgers(
      Processor<Long> processor,
      VoidCallback callback,
      Object context,
      int successCode,
      int failureCode) {
    throw new UnsupportedOperationException();
  }

  @Override
  public LedgerRangeIterator getLedgerRanges(long timeoutMs) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}

  private static LedgerMetadata toMetadata(LedgerRecord ledger) {
    LedgerMetadataBuilder builder =
        LedgerMetadataBuilder.create()
            .withId(ledger.ledgerId())
            .withEnsembleSize(LedgerRecord.COPY_COUNT)
            .withWriteQuorumSize(LedgerRecord.COPY_COUNT)
            .withAckQuorumSize(LedgerRecord.ACK_QUORUM)
            .withDigestType(DigestType.CRC32C)
            .withPassword(new byte[0])
            .withCustomMetadata(toCustomMetadata(ledger))
            .newEnsembleEntry(0, toEnsemble(ledger));
    if (ledger.trimOffset() > 0) {
      // Recovery starts no lower than the last fragment, so it
      // cannot take a trimmed entry for the end.
      builder.newEnsembleEntry(ledger.trimOffset(), toEnsemble(ledger));
    }
    return switch (ledger.state()) {
      case OPEN -> builder.build();
      case IN_RECOVERY -> builder.withInRecoveryState().build();
      case CLOSED ->
          builder
              .withClosedState()
              .withLastEntryId(ledger.end() - 1)
              .withLength(ledger.lengthBytes())
              .build();
    };
  }

  private static <T> CompletableFuture<T> translateFailure(Throwable failure) {
    Throwable cause = Futures.unwrapCause(failure);
    return CompletableFuture.failedFuture(
        cause instanceof ConflictException
            ? new BKException.BKMetadataVersionException()
            : new BKException.ZKException(cause));
  }
}
