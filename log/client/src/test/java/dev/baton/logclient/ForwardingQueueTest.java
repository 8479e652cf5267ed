package dev.baton.logclient;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.log.Batch;
import dev.baton.log.BatchId;
import dev.baton.logclient.PartitionForwarder.HeldBatch;
import dev.baton.logclient.protocol.MapCondition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ForwardingQueueTest {
  private final ForwardingQueue queue = new ForwardingQueue();
  private long batchCount;

  @Test
  void smallEnvironmentOvertakesABacklog() {
    addBatches(1, 100, 10_000);
    addBatches(2, 1, 100);

    assertThat(takeBatches(2)).map(held -> held.batch().environmentId()).contains(2);
  }

  @Test
  void oldestBacklogGetsHalfOfTheBytes() {
    addBatches(1, 10, 1_000);
    for (int environmentId = 2; environmentId < 100; environmentId++) {
      addBatches(environmentId, 1, 1_000);
    }

    assertThat(takeBatches(20)).filteredOn(held -> held.batch().environmentId() == 1).hasSize(10);
  }

  @Test
  void environmentKeepsItsOrderAfterItsLastBatchIsRemoved() {
    addBatches(1, 5, 10_000);
    assertThat(queue.removeBatches(held -> held.arrivalMs() == 5)).hasSize(1);
    addBatches(1, 5, 10);

    assertThat(takeBatches(9)).map(HeldBatch::arrivalMs).isSorted();
    assertThat(queue.isEmpty()).isTrue();
  }

  private void addBatches(int environmentId, int count, int payloadBytes) {
    for (int index = 0; index < count; index++) {
      batchCount++;
      Batch batch = new Batch(new BatchId(0, batchCount), environmentId, 1, new byte[payloadBytes]);
      queue.addBatch(
          new HeldBatch(
              0,
              batch,
              new MapCondition(0, false),
              batchCount,
              Long.MAX_VALUE,
              new CompletableFuture<>()));
    }
  }

  private List<HeldBatch> takeBatches(int count) {
    return Stream.generate(queue::takeBatch).limit(count).toList();
  }
}
