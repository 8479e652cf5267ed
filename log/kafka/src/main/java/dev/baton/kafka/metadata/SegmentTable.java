package dev.baton.kafka.metadata;

import dev.baton.common.Futures;
import dev.baton.common.Versioned;
import dev.baton.log.LogMismatchException;
import dev.baton.log.segment.SegmentId;
import dev.baton.metadata.Change;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.Table;
import dev.baton.metadata.registry.Tables;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * The {@link PartitionSegments} of one log cluster, by decimal partition. Linearizable and
 * thread-safe.
 */
public final class SegmentTable {
  private final MetadataStore store;
  private final Table<PartitionSegments> table;

  public SegmentTable(MetadataStore store, String logCluster) {
    this.store = store;
    this.table = new Table<>("kafka-segments-" + logCluster, PartitionSegments.class, 0);
  }

  public CompletableFuture<PartitionSegments> readPartition(int partition) {
    return store
        .readEntry(table, partition)
        .thenApply(entry -> entry.map(Versioned::value).orElse(PartitionSegments.EMPTY));
  }

  /** Fails with {@link LogMismatchException} if the segment does not exist. */
  public CompletableFuture<PartitionSegments.Extent> readExtent(SegmentId id) {
    return readPartition(id.partition())
        .thenApply(segments ->
            segments
                .findExtent(id)
                .orElseThrow(() ->
                    new LogMismatchException(
                        "segment " + id + " was deleted, or never existed on this log cluster")));
  }

  public CompletableFuture<PartitionSegments> updatePartition(
      int partition, UnaryOperator<PartitionSegments> update) {
    return store
        .updateEntry(
            table,
            Table.formatKey(partition),
            segments -> update.apply(segments.orElse(PartitionSegments.EMPTY)))
        .thenApply(Versioned::value);
  }

  public CompletableFuture<Map<Integer, PartitionSegments>> readPartitions() {
    return store
        .readTable(table)
        .thenApply(entries ->
            entries.entrySet().stream()
                .collect(
                    Collectors.toMap(
                        entry -> Integer.valueOf(entry.getKey()),
                        entry -> entry.getValue().value())));
  }

  public CompletableFuture<List<SegmentId>> listSegments() {
    return listExtents()
        .thenApply(extents -> extents.stream().map(PartitionSegments.Extent::id).toList());
  }

  public CompletableFuture<List<PartitionSegments.Extent>> listExtents() {
    return readPartitions()
        .thenApply(partitions ->
            partitions.values().stream().flatMap(segments -> segments.extents().stream()).toList());
  }

  /**
   * Counts the segments that wait for an abandonment. An evacuated one has its end in its route.
   */
  public CompletableFuture<Long> countUnknownEnds() {
    return listExtents()
        .thenCompose(extents ->
            Futures.collectAll(
                extents.stream()
                    .filter(PartitionSegments.Extent::hasUnknownEnd)
                    .map(extent -> checkCurrent(extent.id()))
                    .toList()))
        .thenApply(results -> results.stream().filter(isCurrent -> isCurrent).count());
  }

  private CompletableFuture<Boolean> checkCurrent(SegmentId id) {
    return store
        .readEntry(Tables.ROUTES, id.partition())
        .thenApply(route ->
            id.partition() >= 0
                && route.map(entry -> entry.value().currentSegment().id().equals(id)).orElse(true));
  }

  /** Returns the changes that forget all offsets, or nothing if a segment exists. */
  public CompletableFuture<Optional<List<Change>>> planReset() {
    return store
        .readTable(table)
        .thenApply(entries ->
            entries.values().stream().allMatch(entry -> entry.value().extents().isEmpty())
                ? Optional.of(
                    entries.entrySet().stream()
                        .map(entry -> table.delete(entry.getKey(), entry.getValue().version()))
                        .toList())
                : Optional.empty());
  }
}
