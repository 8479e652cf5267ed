package dev.baton.controller.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.controller.FakeCluster;
import dev.baton.log.Checkpoint;
import dev.baton.log.EpochBoundary;
import dev.baton.log.Position;
import dev.baton.log.route.Route;
import dev.baton.log.route.Segment;
import dev.baton.log.route.SegmentState;
import dev.baton.log.segment.SegmentId;
import dev.baton.metadata.registry.ConsumerProgress;
import dev.baton.metadata.registry.PartitionProgress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HandoffAuditTest {
  /** The abandoned segment ends at sequence 37. */
  @ParameterizedTest
  @CsvSource({"true, 36, 0", "true, 37, 0", "true, 38, 1", "false, 36, 1"})
  void readerThatFollowedALostMarkerIsNoMismatch(
      boolean isWriterLost, long readerSequence, long mismatchCount) {
    Position end = new Position(1, isWriterLost ? SegmentState.Abandoned.UNKNOWN_OFFSET : 5);
    Route route =
        new Route(0, 2, List.of(Segment.ofOpen(new SegmentId(0, 1, 7), "blue", "ingest-1")))
            .withSuccessor(
                new SegmentState.Abandoned(new Checkpoint(end, 37, 0)),
                Segment.ofOpen(new SegmentId(0, 2, 7), "blue", "ingest-2"));
    PartitionProgress progress =
        new PartitionProgress(
            FakeCluster.createCheckpoint(2, 1), List.of(new EpochBoundary(1, readerSequence, 0)));
    ConsumerProgress reader =
        new ConsumerProgress(ConsumerProgress.Kind.USER, "export", Map.of(0, progress));

    HandoffAudit audit = HandoffAudit.auditRoute(route, List.of(reader)).getFirst();

    assertThat(audit.countConsumers(HandoffAudit.State.MISMATCHED)).isEqualTo(mismatchCount);
  }
}
