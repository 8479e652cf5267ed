package dev.baton.log.segment;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Finds log clusters by name, also those registered after this process started. */
@FunctionalInterface
public interface SegmentStores {
  /** Completes with the shared client of {@code logCluster}, which the caller must not close. */
  CompletableFuture<SegmentStore> getStore(String logCluster);

  /** Runs {@code operation} on a reader of the segment {@code id}, and then closes the reader. */
  default <T> CompletableFuture<T> useReader(
      String logCluster, SegmentId id, Function<SegmentReader, CompletableFuture<T>> operation) {
    return getStore(logCluster)
        .thenCompose(store -> {
          SegmentReader reader = store.openReader(id);
          return operation.apply(reader).whenComplete((_, _) -> reader.close());
        });
  }
}
