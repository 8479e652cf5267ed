package dev.baton.writer.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.ExpectedFailure;
import dev.baton.log.Batch;
import dev.baton.log.BatchId;
import dev.baton.log.simulation.Impairment;
import dev.baton.log.simulation.Simulation;
import dev.baton.log.write.WriterLimits;
import dev.baton.metadata.Table;
import dev.baton.metadata.registry.Environment;
import dev.baton.metadata.registry.IngestionSettings;
import dev.baton.metadata.registry.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A quota admits the same traffic at every width. */
class QuotaWidthTest {
  private static final int ENVIRONMENT_ID = 2;
  private static final long QUOTA = 1_000;
  private static final int BATCH_SIZE = 512;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 3, 8, WriterLimits.DEFAULT);
  private final List<CompletableFuture<?>> acks = new ArrayList<>();
  private String entryNode = "ingest-0";

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 8})
  void environmentBelowItsQuotaIsNeverRefused(int width) {
    createEnvironment(width);

    sendBatches(width, 900, 30);

    assertThat(countAckedEvents()).isEqualTo((long) BATCH_SIZE * acks.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 8})
  void environmentAboveItsQuotaGetsTheQuotaAndOneBurst(int width) {
    createEnvironment(width);

    sendBatches(width, 20_000, 30);

    assertThat(countAckedEvents()).isBetween(31 * QUOTA, 32 * QUOTA + 2 * BATCH_SIZE);
  }

  @Test
  void delayedChargesRefuseNoEnvironmentBelowItsQuota() {
    createEnvironment(2);
    cluster.ingestNames().forEach(name -> cluster.network().stallLink(name, "ingest-1", 20_000));
    sendBatches(1, 900, 19);
    simulation.advanceTime(1_000);

    sendBatches(2, 900, 10);

    assertThat(countAckedEvents()).isEqualTo((long) BATCH_SIZE * acks.size());
  }

  @Test
  void writersThatCannotReachEachOtherShareTheQuota() {
    isolateWriters();

    sendBatches(3, 20_000, 30);

    assertThat(countAckedEvents())
        .as("events admitted during the cut")
        .isLessThanOrEqualTo(35 * QUOTA);
  }

  @Test
  void isolatedWriterAdmitsTheWholeQuotaOnceTheExcessHasEnded() {
    isolateWriters();
    sendBatches(3, 20_000, 10);
    sendBatches(1, 900, 10);
    long earlierCount = countAckedEvents();
    int earlierBatchCount = acks.size();

    sendBatches(1, 900, 20);

    assertThat(countAckedEvents() - earlierCount)
        .isEqualTo((long) BATCH_SIZE * (acks.size() - earlierBatchCount));
  }

  @Test
  @ExpectedFailure(bug = "K55", message = "events admitted during the cut")
  void isolatedWritersThatAreEachBelowTheQuotaShareIt() {
    isolateWriters();

    sendBatches(3, 1_800, 30);

    assertThat(countAckedEvents())
        .as("events admitted during the cut")
        .isLessThanOrEqualTo(35 * QUOTA);
  }

  private void isolateWriters() {
    createEnvironment(3);
    cluster
        .network()
        .addImpairment(
            Impairment.ofCut(
                (source, target) ->
                    !source.equals(target)
                        && source.startsWith("ingest-")
                        && target.startsWith("ingest-"),
                60_000));
    entryNode = "reader-0";
    cluster.startNode(entryNode);
  }

  private void createEnvironment(int width) {
    cluster.putEntry(
        Tables.ENVIRONMENTS,
        Table.formatKey(ENVIRONMENT_ID),
        new Environment(
                ENVIRONMENT_ID, "shop", IntStream.range(0, width).boxed().toList(), List.of())
            .withIngestion(new IngestionSettings(false, width, QUOTA)));
    simulation.advanceTime(5_000);
  }

  /** Sends evenly spaced batches to random partitions below {@code width}. */
  private void sendBatches(int width, int eventsPerSecond, int seconds) {
    for (int index = 0; index < eventsPerSecond * seconds / BATCH_SIZE; index++) {
      Batch batch =
          new Batch(new BatchId(1, acks.size()), ENVIRONMENT_ID, BATCH_SIZE, new byte[10]);
      acks.add(
          cluster
              .getNode(entryNode)
              .log()
              .appendBatch(simulation.random().nextInt(width), batch, 5_000));
      simulation.advanceTime(Math.ceilDiv(1_000L * BATCH_SIZE, eventsPerSecond));
    }
  }

  private long countAckedEvents() {
    simulation.advanceUntil(10_000, () -> acks.stream().allMatch(CompletableFuture::isDone));
    return BATCH_SIZE * acks.stream().filter(ack -> !ack.isCompletedExceptionally()).count();
  }
}
