package dev.baton.kafka.server;

import static dev.baton.common.Futures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.ClusterCredentials;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentRecord;
import dev.baton.log.segment.SegmentStore;
import dev.baton.log.segment.TestSegments;
import dev.baton.metadata.registry.LogCluster;
import dev.baton.metadata.registry.Tables;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class WipedBrokerTest {

  @Test
  void aWipedNodeNeitherVotesNorLeadsUntilItsPeersAreBack(@TempDir Path directory)
      throws Exception {
    try (TestBrokers brokers = new TestBrokers(directory, new ClusterCredentials("secret", null))) {
      brokers.startAllBrokers();
      brokers.stopBroker(2);
      // The topic and the segment are created while a zone is down.
      SegmentStore store =
          TestBrokers.waitUntilHealthy(brokers.openStore("blue", brokers.getAddress(), Map.of()));
      SegmentId id = new SegmentId(0, 1, 1);
      List<SegmentRecord> appended =
          TestSegments.appendRecords(awaitResult(store.createSegment(id)), 20, 1_000);
      brokers.stopBroker(1);
      brokers.stopBroker(0);
      Utils.delete(brokers.getDisk(0).toFile());

      // These two would be a controller quorum that knows nothing of the topic.
      CompletableFuture<Void> wiped = brokers.startBroker(0);
      CompletableFuture<Void> lagging = brokers.startBroker(2);
      assertThatThrownBy(() -> wiped.get(6, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

      CompletableFuture.allOf(brokers.startBroker(1), lagging, wiped).join();
      TestBrokers.waitUntilInSync(store);
      assertThat(awaitResult(store.fenceSegment(id))).isEqualTo(TestSegments.getEnd(appended));
      TestSegments.assertReadable(store, id, appended);
    }
  }

  @Test
  void retiredClusterIsRebuiltOnEmptyDisksAlthoughItLeftSegments(@TempDir Path directory)
      throws Exception {
    try (TestBrokers brokers = new TestBrokers(directory, new ClusterCredentials("secret", null))) {
      brokers.startAllBrokers();
      SegmentStore store =
          TestBrokers.waitUntilHealthy(brokers.openStore("blue", brokers.getAddress(), Map.of()));
      SegmentId leftover = new SegmentId(0, 1, 1);
      TestSegments.appendRecords(awaitResult(store.createSegment(leftover)), 5, 100);
      brokers.crashAllBrokers();
      for (int index = 0; index < 3; index++) {
        Utils.delete(brokers.getDisk(index).toFile());
      }
      LogCluster retired = new LogCluster("blue", "kafka", brokers.getAddress(), Map.of(), true);
      awaitResult(brokers.access.metadata().updateEntry(Tables.LOG_CLUSTERS, "blue", _ -> retired));

      assertThat(CompletableFuture.runAsync(brokers::startAllBrokers, Thread::startVirtualThread))
          .succeedsWithin(TestBrokers.TIMEOUT);
      awaitResult(store.discardSegment(leftover));

      SegmentStore rebuilt =
          TestBrokers.waitUntilHealthy(brokers.openStore("blue", brokers.getAddress(), Map.of()));
      SegmentId id = new SegmentId(0, 2, 1);
      TestSegments.assertReadable(
          rebuilt, id, TestSegments.appendRecords(awaitResult(rebuilt.createSegment(id)), 5, 100));
    }
  }
}
