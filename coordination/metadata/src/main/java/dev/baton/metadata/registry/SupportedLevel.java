package dev.baton.metadata.registry;

import dev.baton.common.FeatureGate;
import dev.baton.common.Versioned;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.Table;
import java.util.concurrent.CompletableFuture;

/**
 * The highest feature level of the build that wrote a node's or a consumer's entry.
 *
 * @param entryVersion the version of that entry. A build that was taken back rewrites the entry,
 *     which invalidates this report.
 */
public record SupportedLevel(int level, long entryVersion) {
  /** By node name or {@link ConsumerProgress#key()}. Release 0.1.0 never reads this table. */
  public static final Table<SupportedLevel> TABLE =
      new Table<>("supported-levels", SupportedLevel.class, 0);

  /** Reports that this build wrote {@code entry} under {@code key}, and returns the entry. */
  public static <T> CompletableFuture<Versioned<T>> reportLevel(
      MetadataStore metadata, String key, Versioned<T> entry) {
    SupportedLevel report = new SupportedLevel(FeatureGate.SUPPORTED_LEVEL, entry.version());
    return metadata.updateEntry(TABLE, key, _ -> report).thenApply(_ -> entry);
  }
}
