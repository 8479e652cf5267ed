package dev.baton.peers;

import dev.baton.verify.history.EventIdentity;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.trace.v1.ResourceSpans;
import io.opentelemetry.proto.trace.v1.ScopeSpans;
import io.opentelemetry.proto.trace.v1.Span;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/**
 * A store or a consumer of the conventional pipeline. Arguments: Kafka's address, and its name. It
 * reads the final request count from standard input, and prints the sum of its events'
 * fingerprints.
 */
final class TopicReader {
  private static final int PARTITIONS_PER_CONSUMER_THREAD = 4;

  private final AtomicLong requestCount = new AtomicLong();
  private volatile long finalRequestCount = Long.MAX_VALUE;

  static void main(String[] arguments) throws Exception {
    new TopicReader()
        .readTopic(new KafkaCluster(arguments[0], PipelineBenchmark.BATCH_DELAY_MS), arguments[1]);
  }

  /** A store has one thread and one ClickHouse shard for each partition. */
  private void readTopic(KafkaCluster kafka, String name) throws Exception {
    boolean isStore = name.startsWith("store");
    List<SpanRows.TypedColumn> schema = SpanRows.inferSchema(new EventSource());
    List<CompletableFuture<Long>> sums = new ArrayList<>();
    for (List<TopicPartition> partitions :
        KafkaCluster.listPartitions(PipelineBenchmark.TOPIC).stream()
            .gather(Gatherers.windowFixed(isStore ? 1 : PARTITIONS_PER_CONSUMER_THREAD))
            .toList()) {
      ColumnStore store =
          isStore
              ? new ClickHouseStore(
                  Processes.DATA_DIRECTORY.resolve(name + sums.size()), schema, "LZ4")
              : null;
      KafkaConsumer<byte[], byte[]> consumer = kafka.createConsumer(name, partitions, 500);
      CompletableFuture<Long> sum = new CompletableFuture<>();
      Thread.ofPlatform().start(() -> sum.complete(readRequests(consumer, store)));
      sums.add(sum);
    }
    finalRequestCount = Long.parseLong(IO.readln("ready\n"));
    IO.println(sums.stream().mapToLong(CompletableFuture::join).sum());
  }

  private long readRequests(KafkaConsumer<byte[], byte[]> consumer, ColumnStore store) {
    try {
      long sum = 0;
      while (requestCount.get() < finalRequestCount) {
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofSeconds(1))) {
          requestCount.incrementAndGet();
          if (store == null) {
            sum += sumFingerprints(record.value());
          } else {
            store.insertRequest(record.value());
          }
        }
      }
      if (store == null) {
        return sum;
      }
      store.flushRows();
      return store.runQuery(BenchmarkQuery.SUM_FINGERPRINTS);
    } catch (Exception e) {
      throw new CompletionException(e);
    }
  }

  private static long sumFingerprints(byte[] body) throws IOException {
    long sum = 0;
    for (ResourceSpans resource : SpanRows.parseRequest(body).getResourceSpansList()) {
      for (ScopeSpans scope : resource.getScopeSpansList()) {
        for (Span span : scope.getSpansList()) {
          for (KeyValue attribute : span.getAttributesList()) {
            if (attribute.getKey().equals(EventIdentity.FINGERPRINT_FIELD)) {
              sum += attribute.getValue().getIntValue();
            }
          }
        }
      }
    }
    return sum;
  }
}
