package dev.baton.kafka.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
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
}
