package dev.baton.log.segment;

import java.util.concurrent.CompletableFuture;

/** Finds log clusters by name, also those registered after this process started. */
@FunctionalInterface
public interface SegmentStores {
  /** Completes with the shared client of {@code logCluster}, which the caller must not close. */
  CompletableFuture<SegmentStore> getStore(String logCluster);
}
