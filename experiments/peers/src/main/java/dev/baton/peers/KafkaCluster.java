package dev.baton.peers;

import dev.baton.common.TestPorts;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Three broker processes that keep three copies, and ack without fsync.
 *
 * @param batchDelayMs how long producers and followers wait for more records
 */
record KafkaCluster(String address, int batchDelayMs) {
  private static final int PARTITION_COUNT = 8;

  static KafkaCluster start(String name, int batchDelayMs) throws Exception {
    int basePort = TestPorts.reserveBlock();
    String clusterId = Uuid.randomUuid().toString();
    String voters =
        IntStream.range(0, 3)
            .mapToObj(id -> id + "@127.0.0.1:" + (basePort + 3 + id))
            .collect(Collectors.joining(","));
    for (int id = 0; id < 3; id++) {
      String configuration =
          Files.writeString(
                  Processes.DATA_DIRECTORY.resolve(name + id + ".properties"),
                  """
                          node.id=%d
                          process.roles=broker,controller
                          controller.quorum.voters=%s
                          controller.listener.names=CONTROLLER
                          listeners=PLAINTEXT://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d
                          log.dirs=%s
                  min.insync.replicas=2
                          offsets.topic.num.partitions=3
                          replica.fetch.min.bytes=1048576
                          replica.fetch.wait.max.ms=%d
                  """
                      .formatted(
                          id,
                          voters,
                          basePort + id,
                          basePort + 3 + id,
                          Processes.DATA_DIRECTORY.resolve(name + id),
                          batchDelayMs))
              .toString();
      Processes.startJava(
              "kafka.tools.StorageTool",
              "format",
              "--cluster-id",
              clusterId,
              "--config",
              configuration)
          .waitFor();
      Processes.startJava("kafka.Kafka", configuration);
    }
    return new KafkaCluster("127.0.0.1:" + basePort, batchDelayMs);
  }

  static List<TopicPartition> listPartitions(String topic) {
    return IntStream.range(0, PARTITION_COUNT)
        .mapToObj(partition -> new TopicPartition(topic, partition))
        .toList();
  }

  void createTopic(String topic) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", address))) {
      while (admin.describeCluster().nodes().get().size() < 3) {
        Thread.sleep(100);
      }
      admin.createTopics(List.of(new NewTopic(topic, PARTITION_COUNT, (short) 3))).all().get();
    }
  }

  KafkaProducer<byte[], byte[]> createProducer() {
    return new KafkaProducer<>(
        Map.of(
            "bootstrap.servers",
            address,
            "compression.type",
            "lz4",
            "linger.ms",
            batchDelayMs,
            "batch.size",
            "524288",
            "max.request.size",
            "8388608",
            "buffer.memory",
            "134217728"),
        new ByteArraySerializer(),
        new ByteArraySerializer());
  }

  /** A fetch waits up to {@code maxWaitMs} for 1 MiB, which trades latency for CPU time. */
  KafkaConsumer<byte[], byte[]> createConsumer(
      String group, List<TopicPartition> partitions, int maxWaitMs) {
    KafkaConsumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                address,
                "group.id",
                group,
                "auto.offset.reset",
                "earliest",
                "allow.auto.create.topics",
                "false",
                "fetch.min.bytes",
                "1048576",
                "fetch.max.wait.ms",
                maxWaitMs),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer());
    consumer.assign(partitions);
    return consumer;
  }
}
