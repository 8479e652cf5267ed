package dev.baton.kafka.server;

import static dev.baton.common.Futures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.ClusterCredentials;
import dev.baton.common.Conditions;
import dev.baton.kafka.repair.RepairService.Phase;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentRecord;
import dev.baton.log.segment.SegmentStore;
import dev.baton.log.segment.TestSegments;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class SlowBrokerTest {
  @Test
  void aBrokerWithASlowDiskResignsAndLaterRestoresTheQuorum(@TempDir Path directory)
      throws Exception {
    try (TestBrokers brokers = new TestBrokers(directory, new ClusterCredentials("secret", null))) {
      brokers.startAllBrokers();
      SegmentStore store =
          TestBrokers.waitUntilHealthy(brokers.openStore("blue", brokers.getAddress(), Map.of()));
      TestBrokers.waitUntilInSync(store);
      SegmentId id = new SegmentId(0, 1, 1);
      List<SegmentRecord> appended =
          TestSegments.appendRecords(awaitResult(store.createSegment(id)), 20, 1_000);

      BrokerLauncher slow = brokers.getLauncher(0);
      Phase.Serving serving = (Phase.Serving) slow.getPhase();
      // The monitor blocks the checkpoint's write, as a stalled fsync would.
      synchronized (slow) {
        Conditions.waitUntil(
            "the broker reports its slow disk",
            TestBrokers.TIMEOUT,
            () ->
                brokers
                    .getHealth(0)
                    .getStatus()
                    .problems()
                    .toString()
                    .contains("until its disk is fast"));
        Conditions.waitUntil(
            "the broker has left the in-sync sets",
            TestBrokers.TIMEOUT,
            () -> !serving.broker().isInSync());
      }
      Conditions.waitUntil(
          "the broker has stopped", TestBrokers.TIMEOUT, () -> !serving.equals(slow.getPhase()));

      brokers.stopBroker(1);
      Conditions.waitUntil(
          "the broker is ready",
          TestBrokers.TIMEOUT,
          () -> brokers.getHealth(0).getStatus().problems().isEmpty());
      TestBrokers.waitUntilHealthy(store);
      assertThat(awaitResult(store.fenceSegment(id))).isEqualTo(TestSegments.getEnd(appended));
      TestSegments.assertReadable(store, id, appended);
    }
  }
}
