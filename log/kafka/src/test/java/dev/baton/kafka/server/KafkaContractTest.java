package dev.baton.kafka.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.ClusterCredentials;
import dev.baton.common.Conditions;
import dev.baton.common.UnavailableException;
import dev.baton.kafka.client.KafkaStore;
import dev.baton.kafka.metadata.SegmentTable;
import dev.baton.log.segment.FsyncAssertions;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentRecord;
import dev.baton.log.segment.SegmentStore;
import dev.baton.log.segment.SegmentStoreContract;
import dev.baton.log.segment.TestSegments;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.Table;
import dev.baton.metadata.registry.LogCluster;
import dev.baton.node.ClusterAccess;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KafkaContractTest extends SegmentStoreContract {
  @TempDir static Path directory;
  private static TestBrokers brokers;
  private static SegmentStore writerStore;
  private static SegmentStore otherStore;

  KafkaContractTest() {
    super(writerStore, otherStore, () -> brokers.openStore("blue", brokers.getAddress(), Map.of()));
  }

  @BeforeAll
  static void startBrokers() {
    brokers = new TestBrokers(directory, new ClusterCredentials("secret", null));
    // One client opens before any broker has registered, and one after.
    writerStore = brokers.openStore("blue", brokers.getAddress(), Map.of());
    brokers.startAllBrokers();
    otherStore =
        TestBrokers.waitUntilHealthy(brokers.openStore("blue", brokers.getAddress(), Map.of()));
  }

  @AfterAll
  static void stopBrokers() {
    brokers.close();
  }

  @Override
  protected void removeFromMetadata(SegmentId segment) {
    new SegmentTable(brokers.access.metadata(), "blue")
        .updatePartition(
            segment.partition(), segments -> segments.withoutSegment(segment, segments.logStart()))
        .join();
  }

  @Test
  void confirmsOnlyAfterTwoReplicasAreFsynced() {
    SegmentId id = TestSegments.createId();
    FsyncAssertions.assertTwoFsyncsPrecedeEachAck(
        writerStore.createSegment(id).join(),
        directory,
        "baton-blue-test-" + id.partition() + "/\\d+\\.log");
  }

  @Test
  void aCorruptRecordIsReadableOnceItsFileIsRestored() throws IOException {
    SegmentId id = TestSegments.createId();
    List<SegmentRecord> appended =
        TestSegments.appendRecords(writerStore.createSegment(id).join(), 1, 1_000);
    long end = TestSegments.getEnd(appended);
    TestBrokers.waitUntilInSync(otherStore);
    invertLastByte(id);
    try {
      assertThatThrownBy(() -> TestSegments.readRecords(otherStore, id, end - 1, end))
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("corrupt");
    } finally {
      invertLastByte(id);
    }
    Conditions.waitUntil(
        "the record is readable",
        TestBrokers.TIMEOUT,
        () ->
            otherStore
                .openReader(id)
                .readRecords(end - 1, end, 1)
                .handle((_, failure) -> failure == null)
                .join());
    TestSegments.assertReadable(otherStore, id, appended);
  }

  /** The trial segments of all nodes share one Kafka partition, and their deletions trim it. */
  @Test
  void creationSurvivesATrimBetweenItsFirstRecordAndItsMetadata() {
    SegmentId competingId = new SegmentId(-1, 1, 1);
    otherStore.createSegment(competingId).join();
    ClusterAccess access = brokers.access;
    MetadataStore metadata =
        (MetadataStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {MetadataStore.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("updateEntry")
                      && ((Table<?>) arguments[0]).name().startsWith("kafka-segments")) {
                    otherStore.deleteSegment(competingId).join();
                  }
                  return method.invoke(access.metadata(), arguments);
                });
    try (SegmentStore store =
        new KafkaStore(
            new LogCluster("blue", "kafka", brokers.getAddress(), Map.of(), false),
            new ClusterAccess("", access.credentials(), metadata, access.rpc(), access.meters()))) {
      SegmentId id = new SegmentId(-1, 1, 2);
      List<SegmentRecord> appended =
          TestSegments.appendRecords(store.createSegment(id).join(), 1, 10);

      TestSegments.assertReadable(otherStore, id, appended);
    }
  }

  private static void invertLastByte(SegmentId id) throws IOException {
    for (int index = 0; index < 3; index++) {
      try (Stream<Path> files =
          Files.list(brokers.getDisk(index).resolve("kafka/baton-blue-test-" + id.partition()))) {
        Path file =
            files
                .filter(path -> path.toString().endsWith(".log"))
                .max(Comparator.naturalOrder())
                .orElseThrow();
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length - 1] ^= -1;
        Files.write(file, bytes, StandardOpenOption.WRITE);
      }
    }
  }
}
