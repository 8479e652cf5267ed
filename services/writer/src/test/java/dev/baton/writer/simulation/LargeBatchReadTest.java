package dev.baton.writer.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.MemoryPool;
import dev.baton.log.Batch;
import dev.baton.log.BatchId;
import dev.baton.log.Checkpoint;
import dev.baton.log.PartitionCursor;
import dev.baton.log.simulation.Simulation;
import dev.baton.log.write.WriterLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One process reads three partitions, each with a batch of over half of its memory for those. */
class LargeBatchReadTest {
  private static final int PARTITION_COUNT = 3;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 1, PARTITION_COUNT, WriterLimits.DEFAULT);
  private final SimulatedCluster.Node reader = cluster.startNode("reader-0");
  private final List<Long> deliveryTimesMs = new ArrayList<>();

  @Test
  void assemblesOneAtATimeEvenIfNoConsumerReadsAgain() {
    simulation.advanceTime(3_000);
    byte[] payload = new byte[(int) (MemoryPool.READ_AHEAD.limitBytes() / 2 + 1)];
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      Batch batch = new Batch(new BatchId(1, partition), 1, 1, payload);
      CompletableFuture<?> append = reader.log().appendBatch(partition, batch, 10_000);
      simulation.advanceUntil(20_000, append::isDone);
      assertThat(append).isCompleted();
    }

    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      readFirstBatch(reader.log().openCursor(partition, Checkpoint.START));
    }
    simulation.advanceTime(8_000);

    assertThat(deliveryTimesMs).hasSize(PARTITION_COUNT);
    for (int index = 1; index < PARTITION_COUNT; index++) {
      assertThat(deliveryTimesMs.get(index) - deliveryTimesMs.get(index - 1))
          .as("virtual time for which a delivered batch keeps its reservation")
          .isGreaterThanOrEqualTo(250);
    }
  }

  private void readFirstBatch(PartitionCursor cursor) {
    var _ =
        cursor
            .readNext()
            .thenAcceptAsync(
                result -> {
                  if (result.batches().isEmpty()) {
                    readFirstBatch(cursor);
                  } else {
                    deliveryTimesMs.add(simulation.nowMs());
                  }
                },
                reader.process());
  }
}
