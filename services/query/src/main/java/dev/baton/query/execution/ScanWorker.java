package dev.baton.query.execution;

import static java.util.Objects.requireNonNull;

import dev.baton.query.collector.Collector;
import dev.baton.query.collector.CorruptShardException;
import dev.baton.query.collector.ScanPlan;
import dev.baton.query.limits.MeteredOutput;
import dev.baton.query.limits.QueryScheduler;
import dev.baton.query.limits.ScratchMemory;
import dev.baton.query.limits.TaskMemory;
import dev.baton.replica.StoredBlock;
import dev.baton.scan.MemoryMeter;
import dev.baton.scan.RowSelection;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One thread's share of a scan: takes blocks from a shared queue into its own collector, and
 * encodes a partial result.
 */
final class ScanWorker implements QueryScheduler.Task {
  /** A block and the shard that it belongs to. */
  record ShardBlock(int partition, StoredBlock stored) {}

  private final Supplier<Optional<ShardBlock>> blocks;
  private final MemoryMeter reservation;
  private final TaskMemory stateMemory;
  private final Consumer<byte[]> onPartial;

  /** Null once its state is encoded. */
  private @Nullable Collector collector;

  private boolean isScanning = true;

  ScanWorker(
      Supplier<Optional<ShardBlock>> blocks,
      ScanPlan plan,
      MemoryMeter reservation,
      Consumer<byte[]> onPartial) {
    this.blocks = blocks;
    this.reservation = reservation;
    this.stateMemory = new TaskMemory(reservation);
    this.collector = plan.collectorFactory().apply(stateMemory);
    this.onPartial = onPartial;
  }

  @Override
  public boolean runStep(RowSelection rows) {
    if (isScanning) {
      isScanning = blocks.get().map(block -> scanBlock(block, rows)).orElse(false);
      return true;
    }
    if (requireNonNull(collector).runDeferredStep()) {
      return true;
    }
    onPartial.accept(MeteredOutput.collectBytes(reservation, this::writePartial));
    return false;
  }

  private boolean scanBlock(ShardBlock block, RowSelection threadRows) {
    RowSelection rows = ScratchMemory.selectBuffers(block.stored().header(), threadRows);
    return ScratchMemory.runStep(
        block.stored().header(),
        () ->
            CorruptShardException.readPartition(
                block.partition(),
                () -> requireNonNull(collector).addBlock(block.partition(), block.stored(), rows)));
  }

  private void writePartial(OutputStream output) throws IOException {
    requireNonNull(collector).writePartial(output);
    collector = null;
    stateMemory.releaseAll();
  }
}
