package dev.baton.query.execution;

import dev.baton.query.collector.Collector;
import dev.baton.query.collector.CorruptShardException;
import dev.baton.query.limits.QueryMemoryPool;
import dev.baton.query.limits.QueryScheduler;
import dev.baton.replica.StoredBlock;
import dev.baton.scan.RowSelection;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One thread's share of a scan: takes blocks from a shared queue into its own collector, and
 * encodes a partial result.
 */
final class ScanWorker implements QueryScheduler.Task {
  private static final int BYTES_PER_MEMORY_CHECK = 1 << 20;

  /** A block and the shard that it belongs to. */
  record ShardBlock(int partition, StoredBlock stored) {}

  private final Supplier<Optional<ShardBlock>> blocks;
  private final Collector collector;
  private final QueryMemoryPool.Reservation memory;
  private final Consumer<byte[]> onPartial;
  private boolean isScanning = true;
  private long uncheckedBytes;
  private long reservedBytes;

  ScanWorker(
      Supplier<Optional<ShardBlock>> blocks,
      Collector collector,
      QueryMemoryPool.Reservation memory,
      Consumer<byte[]> onPartial) {
    this.blocks = blocks;
    this.collector = collector;
    this.memory = memory;
    this.onPartial = onPartial;
  }

  @Override
  public boolean runStep(RowSelection rows) {
    if (isScanning) {
      isScanning = blocks.get().map(block -> scanBlock(block, rows)).orElse(false);
      return true;
    }
    updateReservation();
    if (collector.runDeferredStep()) {
      return true;
    }
    onPartial.accept(collector.encodePartial());
    return false;
  }

  private boolean scanBlock(ShardBlock block, RowSelection rows) {
    if (uncheckedBytes >= BYTES_PER_MEMORY_CHECK) {
      updateReservation();
    }
    uncheckedBytes += block.stored().header().decodedBytes();
    return CorruptShardException.readPartition(
        block.partition(), () -> collector.addBlock(block.partition(), block.stored(), rows));
  }

  private void updateReservation() {
    long bytes = collector.estimateBytes();
    memory.addBytes(bytes - reservedBytes);
    reservedBytes = bytes;
    uncheckedBytes = 0;
  }
}
