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
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class SlowBrokerTest {
  private static final int UNKNOWN_BROKER_ID = 99;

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

      assertHealthyWhileLinkIsCut(store);
    }
  }

  /** Broker 2 is fenced, and the client gets no answer from broker 3, which is in sync. */
  private static void assertHealthyWhileLinkIsCut(SegmentStore store) throws Exception {
    Object kafkaStore = getField(store, "store").get(store);
    Object clients = getField(kafkaStore, "clients").get(kafkaStore);
    Admin admin = (Admin) getField(clients, "admin").get(clients);
    InvocationHandler cutLink =
        (_, method, arguments) -> {
          if (method.getName().equals("describeLogDirs") && arguments[0].equals(List.of(3))) {
            arguments[0] = List.of(UNKNOWN_BROKER_ID);
          }
          return method.invoke(admin, arguments);
        };
    getField(clients, "admin")
        .set(
            clients,
            Proxy.newProxyInstance(
                Admin.class.getClassLoader(), new Class<?>[] {Admin.class}, cutLink));

    TestBrokers.waitUntilHealthy(store);
  }

  private static Field getField(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
