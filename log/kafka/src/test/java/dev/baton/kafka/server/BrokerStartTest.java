package dev.baton.kafka.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.Conditions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

/** Brokers that cannot tell by themselves what their logs should hold. */
class BrokerStartTest extends BrokerFaultFixture {
  @Test
  void brokerWithADamagedCheckpointWaitsForThePeerThatHasItsLastRecords() throws IOException {
    brokers.stopBroker(2);
    Written segment = writeSegment(5, 1_000);
    brokers.crashAllBrokers();
    Files.write(segment.getFirstSegment(0), new byte[0]);
    Files.write(brokers.getDisk(0).resolve("broker-checkpoint"), new byte[0]);

    CompletableFuture<Void> start =
        CompletableFuture.allOf(brokers.startBroker(0), brokers.startBroker(2));

    assertThatThrownBy(() -> start.get(22, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    CompletableFuture.allOf(start, brokers.startBroker(1)).join();
    waitUntilRepaired();
    segment.assertComplete();
  }

  @Test
  void brokerThatIsKilledWhileItStartsNeedsOnlyOnePeer() throws IOException {
    Written segment = writeSegment(5, 1_000);
    brokers.stopBroker(2);
    brokers.killBroker(1);
    byte[] highestPositions = readHighestPositions(1, brokers.startBroker(1));
    brokers.killBroker(1);
    Files.write(brokers.getPositionFile(1), highestPositions);
    // A running leader would count as a complete copy.
    brokers.stopBroker(0);

    CompletableFuture<Void> start =
        CompletableFuture.allOf(brokers.startBroker(0), brokers.startBroker(1));

    try {
      assertThat(start).succeedsWithin(TestBrokers.TIMEOUT);
    } finally {
      CompletableFuture.allOf(start, brokers.startBroker(2)).join();
    }
    waitUntilRepaired();
    segment.assertComplete();
  }

  /** Otherwise it could acknowledge records whose loss its next start would not detect. */
  @Test
  void startingFollowerGetsItsListenersBeforeItHasAFetcher() throws IOException {
    brokers.stopBroker(1);
    Written segment = writeSegment(5, 1_000);
    TopicPartition name = new TopicPartition(TOPIC, segment.id().partition());
    CompletableFuture<Boolean> isFirstCallInTime = new CompletableFuture<>();

    try (KafkaServer server = brokers.createServer(1)) {
      Conditions.waitUntil("the broker is fenced", TestBrokers.TIMEOUT, server::isBrokerFenced);
      server.startVerifiedBroker(() ->
          isFirstCallInTime.complete(
              server.findPartition(name).filter(found -> found.log().isDefined()).isPresent()
                  && server
                      .getReplicaManager()
                      .replicaFetcherManager()
                      .fetcherThreadMap()
                      .isEmpty()));
    }
    brokers.startBroker(1).join();

    waitUntilRepaired();
    assertThat(isFirstCallInTime).isCompletedWithValue(true);
  }

  @Test
  void brokersStartOnceTheirReadErrorsEnd() throws IOException {
    Written segment = writeSegment(5, 1_000);
    brokers.crashAllBrokers();
    for (int broker = 0; broker < 3; broker++) {
      Path file = segment.getFirstSegment(broker);
      Files.move(file, directory.resolve("intact-" + broker));
      // A link to itself fails each open with an I/O error.
      Files.createSymbolicLink(file, file);
    }
    CompletableFuture<Void> start =
        CompletableFuture.runAsync(brokers::startAllBrokers, Thread::startVirtualThread);
    assertThatThrownBy(() -> start.get(6, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

    for (int broker = 0; broker < 3; broker++) {
      // A broker that cannot be elected has started with a new file.
      if (Files.isSymbolicLink(segment.getFirstSegment(broker))) {
        Files.move(
            directory.resolve("intact-" + broker),
            segment.getFirstSegment(broker),
            StandardCopyOption.ATOMIC_MOVE);
      }
    }

    assertThat(start).succeedsWithin(TestBrokers.TIMEOUT);
    waitUntilRepaired();
    segment.assertComplete();
  }

  @Test
  void crashOfAllBrokersWithOneEmptyDiskNeedsNoOperator() throws IOException {
    Written segment = writeSegment(5, 1_000);
    int leader = findLeader(segment);
    brokers.crashAllBrokers();
    Utils.delete(brokers.getDisk(leader).toFile());

    brokers.startAllBrokers();

    waitUntilRepaired();
    segment.assertComplete();
  }

  /** Returns the position file that a kill at the worst moment of {@code start} would leave. */
  private static byte[] readHighestPositions(int broker, CompletableFuture<Void> start)
      throws IOException {
    Path file = brokers.getPositionFile(broker);
    ByteBuffer highest = ByteBuffer.wrap(Files.readAllBytes(file));
    while (!start.isDone()) {
      ByteBuffer current = ByteBuffer.wrap(Files.readAllBytes(file));
      for (int offset = 0; offset < highest.limit(); offset += Long.BYTES) {
        highest.putLong(offset, Math.max(highest.getLong(offset), current.getLong(offset)));
      }
      LockSupport.parkNanos(1_000_000);
    }
    start.join();
    return highest.array();
  }
}
