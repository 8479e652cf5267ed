package dev.baton.metadata.registry;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a registered consumer has durably committed. The log is not trimmed above it.
 *
 * @param name a replica's node name, a job's name, or the name that a user chose
 * @param outputId identifies the one sink that may change a user's progress; from feature level 4
 */
public record ConsumerProgress(
    Kind kind, String name, Map<Integer, PartitionProgress> partitions, @Nullable String outputId) {
  /** The names of the consumers of kind {@link Kind#JOB}. */
  public static final List<String> JOB_NAMES = List.of("alerts", "slos");

  /** Who consumes. */
  public enum Kind {
    REPLICA,
    JOB,
    USER
  }

  public ConsumerProgress(Kind kind, String name, Map<Integer, PartitionProgress> partitions) {
    this(kind, name, partitions, null);
  }

  /** Returns whether the registration belongs to {@code claimantId}, or to no output yet. */
  public boolean acceptsOutput(@Nullable String claimantId) {
    return outputId == null || outputId.equals(claimantId);
  }

  /** Returns the key of a consumer in {@link Tables#CONSUMERS}. */
  public static String formatKey(Kind kind, String name) {
    return kind.name().toLowerCase(Locale.ROOT) + ":" + name;
  }

  public String key() {
    return formatKey(kind, name);
  }
}
