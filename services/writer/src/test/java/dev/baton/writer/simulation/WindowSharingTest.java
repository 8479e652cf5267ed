package dev.baton.writer.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.ExpectedFailure;
import dev.baton.log.Batch;
import dev.baton.log.BatchId;
import dev.baton.log.simulation.Simulation;
import dev.baton.log.write.WriterLimits;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How the environments of a partition share its deduplication window. */
class WindowSharingTest {
  private static final int MAX_ID_COUNT = 50;

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          new Simulation(1),
          3,
          1,
          new WriterLimits(
              1_024, 16_384, 1_500, WriterLimits.DEFAULT.deduplicationWindowMs(), MAX_ID_COUNT));

  @Test
  void environmentThatFillsTheWindowBlocksNoOther() {
    assertThat(appendBatch(2, 0)).isTrue();
    for (int index = 0; index < 2 * MAX_ID_COUNT; index++) {
      appendBatch(1, index);
    }

    assertThat(appendBatch(2, 1)).as("ack for the quiet environment").isTrue();
  }

  @Test
  void newWriterAlsoRefusesTheLargestEnvironmentFirst() {
    countAcks(1, 0);
    cluster.ingestNames().forEach(cluster::startNode);
    cluster.simulation().advanceTime(10_000);

    assertThat(appendBatch(2, 0)).isTrue();
    assertThat(countAcks(1, MAX_ID_COUNT)).isLessThan(MAX_ID_COUNT / 10);
    assertThat(appendBatch(2, 1)).isTrue();
  }

  @Test
  void newWriterChargesAnEnvironmentNoMoreIdsThanItHadEvents() {
    countAcks(1, 0);
    cluster.ingestNames().forEach(cluster::startNode);
    cluster.simulation().advanceTime(10_000);

    assertThat(countAcks(2, 0)).as("acks of 10 free IDs").isEqualTo(8);
  }

  /** Environment 2 has had many events, but sends one batch in two minutes. */
  @Test
  void newWriterChargesAnEnvironmentNoMoreIdsThanItsRateExplains() {
    appendLargeBatch(2);
    countAcks(1, 0);
    cluster.ingestNames().forEach(cluster::startNode);

    for (int index = 1; index <= 5; index++) {
      cluster.simulation().advanceTime(120_000);
      assertThat(appendBatch(2, index)).as("ack for batch %d", index).isTrue();
    }
  }

  @Test
  @ExpectedFailure(bug = "apps-5", message = "acks of 9 free IDs")
  void newWriterChargesABurstNoIdsOfAnotherEnvironment() {
    appendLargeBatch(2);
    countAcks(1, 0);
    cluster.ingestNames().forEach(cluster::startNode);
    cluster.simulation().advanceTime(10_000);

    assertThat(countAcks(2, 1)).as("acks of 9 free IDs").isGreaterThanOrEqualTo(7);
  }

  @Test
  void environmentRegainsItsShareWhenItsIdsExpire() {
    assertThat(countAcks(1, 0)).isEqualTo(MAX_ID_COUNT * 4 / 5);
    assertThat(appendBatch(1, 0)).as("ack for a resend").isTrue();

    cluster.simulation().advanceTime(WriterLimits.DEFAULT.deduplicationWindowMs());

    assertThat(countAcks(1, MAX_ID_COUNT)).isEqualTo(MAX_ID_COUNT * 4 / 5);
  }

  @Test
  void manyEnvironmentsDoNotExceedTheBudget() {
    assertThat(IntStream.range(1, 2 * MAX_ID_COUNT).filter(id -> appendBatch(id, 0)).count())
        .isEqualTo(MAX_ID_COUNT);
  }

  private void appendLargeBatch(int environmentId) {
    cluster
        .getNode("ingest-0")
        .log()
        .appendBatch(
            0,
            new Batch(new BatchId(environmentId, 0), environmentId, 1_000, new byte[10]),
            10_000);
    cluster.simulation().advanceTime(10_000);
  }

  private long countAcks(int environmentId, int firstIndex) {
    return IntStream.range(firstIndex, firstIndex + MAX_ID_COUNT)
        .filter(index -> appendBatch(environmentId, index))
        .count();
  }

  private boolean appendBatch(int environmentId, int index) {
    Batch batch = new Batch(new BatchId(environmentId, index), environmentId, 1, new byte[10]);
    var ack = cluster.getNode("ingest-0").log().appendBatch(0, batch, 2_000);
    cluster.simulation().advanceTime(3_000);
    return ack.isDone() && !ack.isCompletedExceptionally();
  }
}
