package dev.baton.metadata.registry;

import dev.baton.common.ConflictException;
import dev.baton.common.Versioned;
import dev.baton.log.Checkpoint;
import dev.baton.log.LogMismatchException;
import dev.baton.metadata.CommitPlan;
import dev.baton.metadata.MetadataStore;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One consumer's entry in {@link Tables#CONSUMERS}. Stateless and thread-safe. */
public final class ConsumerRegistration {
  private final MetadataStore metadata;
  private final ConsumerProgress.Kind kind;
  private final String name;
  private final String key;
  private final @Nullable String outputId;

  public ConsumerRegistration(MetadataStore metadata, ConsumerProgress.Kind kind, String name) {
    this(metadata, kind, name, null);
  }

  /** Registering and publishing claim the entry for {@code outputId}, or fail if another has it. */
  public ConsumerRegistration(
      MetadataStore metadata, ConsumerProgress.Kind kind, String name, @Nullable String outputId) {
    this.outputId = outputId;
    this.metadata = metadata;
    this.kind = kind;
    this.name = name;
    this.key = ConsumerProgress.formatKey(kind, name);
  }

  /**
   * Adds those {@code partitions} that are not yet registered, at their oldest retained checkpoint.
   * The log is readable from each checkpoint of the result.
   */
  public CompletableFuture<ConsumerProgress> registerPartitions(Collection<Integer> partitions) {
    return metadata
        .commitPlanned(() ->
            metadata
                .readEntry(Tables.RETENTION, Tables.SINGLETON_KEY)
                .thenCompose(retention ->
                    metadata
                        .readEntry(Tables.CONSUMERS, key)
                        .thenApply(current ->
                            planRegistration(
                                partitions,
                                retention.orElse(
                                    new Versioned<>(new Retention(Map.of()), Versioned.ABSENT)),
                                current.orElse(
                                    new Versioned<>(
                                        new ConsumerProgress(kind, name, Map.of()),
                                        Versioned.ABSENT))))))
        .thenApply(Versioned::value);
  }

  /**
   * Records durable progress. Partitions that are not registered, or whose stored checkpoint is
   * later, are left unchanged. Fails with {@code ConflictException} if the consumer was removed.
   */
  public CompletableFuture<ConsumerProgress> publishProgress(
      Map<Integer, PartitionProgress> progress) {
    return updatePartitions(stored ->
        progress.forEach((partition, next) ->
            stored.computeIfPresent(
                partition,
                (_, previous) ->
                    next.checkpoint().position().compareTo(previous.checkpoint().position()) < 0
                        ? previous
                        : previous.advanceTo(next.checkpoint(), next.boundaries()))));
  }

  /**
   * Moves the stored progress back to {@code progress} where that is earlier, so that the log stays
   * readable from there. Fails with {@link LogMismatchException} if it is already trimmed, and with
   * {@code ConflictException} after a concurrent change.
   */
  public CompletableFuture<?> rewindProgress(
      Versioned<ConsumerProgress> current, Map<Integer, PartitionProgress> progress) {
    Map<Integer, PartitionProgress> rewound = new TreeMap<>(current.value().partitions());
    progress.forEach((partition, next) ->
        rewound.computeIfPresent(
            partition,
            (_, stored) ->
                next.checkpoint().position().compareTo(stored.checkpoint().position()) < 0
                    ? next
                    : stored));
    if (rewound.equals(current.value().partitions())) {
      return CompletableFuture.allOf();
    }
    return metadata
        .readEntry(Tables.RETENTION, Tables.SINGLETON_KEY)
        .thenApply(Optional::orElseThrow)
        .thenCompose(retention -> {
          progress.forEach((partition, next) -> {
            Checkpoint start = retention.value().startOf(partition);
            if (next.checkpoint().position().compareTo(start.position()) < 0) {
              throw new LogMismatchException(
                  "the checkpoint of consumer \"%s\" is older than its last commit: partition %d is at sequence %d, but the log was trimmed to %d; restore the latest checkpoint"
                      .formatted(name, partition, next.checkpoint().sequence(), start.sequence()));
            }
          });
          return metadata.commit(
              List.of(
                  Tables.CONSUMERS.put(
                      key,
                      new ConsumerProgress(kind, name, rewound, current.value().outputId()),
                      current.version()),
                  Tables.RETENTION.put(
                      Tables.SINGLETON_KEY, retention.value(), retention.version())));
        });
  }

  /** Stops retaining {@code partitions} for this consumer. */
  public CompletableFuture<ConsumerProgress> releasePartitions(Collection<Integer> partitions) {
    return updatePartitions(stored -> partitions.forEach(stored::remove));
  }

  public ConflictException describeOtherOutput() {
    return new ConflictException(
        "consumer \""
            + name
            + "\" is registered with another output; choose another name, or remove that consumer first");
  }

  private CommitPlan<ConsumerProgress> planRegistration(
      Collection<Integer> partitions,
      Versioned<Retention> retention,
      Versioned<ConsumerProgress> current) {
    Map<Integer, PartitionProgress> registered = new TreeMap<>(current.value().partitions());
    for (int partition : partitions) {
      registered.putIfAbsent(
          partition, new PartitionProgress(retention.value().startOf(partition), List.of()));
    }
    ConsumerProgress progress = claimEntry(current.value(), registered);
    return new CommitPlan<>(
        List.of(
            Tables.CONSUMERS.put(key, progress, current.version()),
            Tables.RETENTION.put(Tables.SINGLETON_KEY, retention.value(), retention.version())),
        progress);
  }

  private ConsumerProgress claimEntry(
      ConsumerProgress current, Map<Integer, PartitionProgress> partitions) {
    if (!current.acceptsOutput(outputId)) {
      throw describeOtherOutput();
    }
    return new ConsumerProgress(kind, name, partitions, outputId);
  }

  private CompletableFuture<ConsumerProgress> updatePartitions(
      Consumer<Map<Integer, PartitionProgress>> update) {
    return metadata
        .updateEntry(
            Tables.CONSUMERS,
            key,
            current -> {
              ConsumerProgress entry =
                  current.orElseThrow(
                      () -> new ConflictException("consumer " + key + " is not registered"));
              Map<Integer, PartitionProgress> partitions = new TreeMap<>(entry.partitions());
              update.accept(partitions);
              return claimEntry(entry, partitions);
            })
        .thenCompose(stored ->
            kind == ConsumerProgress.Kind.USER
                ? SupportedLevel.reportLevel(metadata, key, stored)
                : CompletableFuture.completedFuture(stored))
        .thenApply(Versioned::value);
  }
}
