package dev.baton.controller.retention;

import dev.baton.common.Futures;
import dev.baton.common.Versioned;
import dev.baton.log.Checkpoint;
import dev.baton.log.Position;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.Table;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.PartitionStatus;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * The highest recovery start that a writer of each partition has reported. It is stored because a
 * full log has no writers, and must still be trimmed.
 */
record RecoveryStarts(Map<Integer, Position> positions) {
  private static final Table<RecoveryStarts> TABLE =
      new Table<>("recovery-starts", RecoveryStarts.class, 0);

  /** Merges the reports of {@code writers} into the stored value, and returns it. Blocks. */
  static RecoveryStarts mergeReports(
      MetadataStore metadata, Collection<PartitionStatus.Writing> writers) {
    Versioned<RecoveryStarts> stored =
        Futures.awaitResult(metadata.readEntry(TABLE, Tables.SINGLETON_KEY))
            .orElse(new Versioned<>(new RecoveryStarts(Map.of()), Versioned.ABSENT));
    Map<Integer, Position> positions = new TreeMap<>(stored.value().positions());
    writers.forEach(writer ->
        positions.merge(
            writer.partition(), writer.recoveryStart(), BinaryOperator.maxBy(Position::compareTo)));
    RecoveryStarts merged = new RecoveryStarts(positions);
    if (!merged.equals(stored.value())) {
      Futures.awaitResult(
          metadata.commit(List.of(TABLE.put(Tables.SINGLETON_KEY, merged, stored.version()))));
    }
    return merged;
  }

  /** Returns the position below which no present or future writer needs {@code partition}. */
  Position getPosition(int partition) {
    return positions.getOrDefault(partition, Checkpoint.START.position());
  }
}
