package dev.baton.metadata.registry;

import dev.baton.common.Secrets;
import dev.baton.metadata.Table;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The tombstone of an environment or a dataset. It is never removed, so that an old disk cannot
 * bring the events back.
 *
 * @param environment the name at the time of the request
 * @param dataset in lower case; null if the whole environment is deleted
 * @param endSequences by partition: the events below this sequence are erased
 * @param completionTimeMs when no query node had the events any more
 */
public record Deletion(
    int environmentId,
    String environment,
    @Nullable String dataset,
    Map<Integer, Long> endSequences,
    long requestTimeMs,
    @Nullable Long completionTimeMs) {
  /** The version of the deletion of a whole environment. */
  public static final long FINAL_VERSION = Long.MAX_VALUE;

  public static Deletion ofEnvironment(Environment environment, long requestTimeMs) {
    Map<Integer, Long> endSequences = new TreeMap<>();
    environment.partitions().forEach(partition -> endSequences.put(partition, Long.MAX_VALUE));
    return new Deletion(
        environment.id(), environment.name(), null, endSequences, requestTimeMs, null);
  }

  /** Orders the deletions of one environment from feature level 3 on. */
  public long version() {
    return dataset == null ? FINAL_VERSION : requestTimeMs;
  }

  /** Returns the key in {@link Tables#DELETIONS}. */
  public String key() {
    return Table.formatKey(environmentId)
        + (dataset == null ? "" : ":" + Secrets.hashSecret(dataset));
  }

  /**
   * Returns a deletion that also covers {@code earlier}, which has the same key, and has a later
   * request time.
   */
  public Deletion extendEarlier(Deletion earlier) {
    Map<Integer, Long> merged = new TreeMap<>(earlier.endSequences);
    endSequences.forEach((partition, end) -> merged.merge(partition, end, Math::max));
    return new Deletion(
        environmentId,
        environment,
        dataset,
        merged,
        Math.max(requestTimeMs, earlier.requestTimeMs + 1),
        null);
  }

  /** Returns this deletion with a {@link #version} above {@code earlierVersion}. */
  public Deletion orderAfter(long earlierVersion) {
    return new Deletion(
        environmentId,
        environment,
        dataset,
        endSequences,
        Math.max(requestTimeMs, earlierVersion + 1),
        completionTimeMs);
  }

  public Deletion restrictTo(List<Integer> partitions) {
    Map<Integer, Long> kept = new TreeMap<>(endSequences);
    kept.keySet().retainAll(partitions);
    return new Deletion(environmentId, environment, dataset, kept, requestTimeMs, completionTimeMs);
  }

  public Deletion withCompletionTime(long timeMs) {
    return new Deletion(environmentId, environment, dataset, endSequences, requestTimeMs, timeMs);
  }
}
