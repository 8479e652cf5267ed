package dev.baton.kafka.client;

import dev.baton.kafka.fence.ChainHeader;
import dev.baton.kafka.fence.SharedLog;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** A view of one Kafka partition that sends its appends in order. Thread-safe. */
final class KafkaLog implements SharedLog {
  private final TopicPartition partition;
  private final KafkaClients clients;
  private final TopicGuard guard;
  private final boolean isSystemPartition;
  private final Consumer<TopicPartition> onReadFailure;
  private CompletableFuture<?> lastSend = CompletableFuture.allOf();
  private CompletableFuture<Long> lastOffset = CompletableFuture.completedFuture(0L);
  private int producerIndex;

  KafkaLog(
      TopicPartition partition,
      boolean isSystemPartition,
      KafkaClients clients,
      TopicGuard guard,
      Consumer<TopicPartition> onReadFailure) {
    this.onReadFailure = onReadFailure;
    this.partition = partition;
    this.isSystemPartition = isSystemPartition;
    this.clients = clients;
    this.guard = guard;
  }

  @Override
  public synchronized CompletableFuture<Long> append(ChainHeader header, byte[] payload) {
    // Order is guaranteed only within a producer, so pipelined appends use the same one.
    if (lastOffset.isDone() || clients.producers().isReplaced(producerIndex)) {
      lastSend = lastOffset;
      producerIndex = clients.producers().chooseProducer();
    }
    int index = producerIndex;
    CompletableFuture<CompletableFuture<Long>> send =
        lastSend.handleAsync(
            (_, _) -> sendRecord(index, header, payload), Thread::startVirtualThread);
    lastSend = send;
    lastOffset = send.thenCompose(offset -> offset);
    return lastOffset;
  }

  @Override
  public CompletableFuture<Page> read(long fromOffset, long endOffset) {
    return clients
        .fetcher()
        .readRange(partition, fromOffset, endOffset)
        .whenComplete((_, failure) -> {
          if (failure != null) {
            onReadFailure.accept(partition);
          }
        });
  }

  /**
   * Makes the consumer find the current leader and connect to it, in the background. It has no call
   * for that, so this reads an offset that the leader refuses as out of range.
   */
  void connectConsumer() {
    clients.fetcher().readRange(partition, Long.MAX_VALUE - 1, Long.MAX_VALUE);
  }

  private CompletableFuture<Long> sendRecord(int index, ChainHeader header, byte[] payload) {
    // A deletion, which frees disk space, needs a claim.
    if (header.kind() != ChainHeader.Kind.CLAIM) {
      clients.diskReserve().requireFreeSpace(isSystemPartition);
      guard.requireSafeTopic();
    }
    return clients
        .producers()
        .sendRecord(
            index,
            new ProducerRecord<>(
                partition.topic(), partition.partition(), header.encode(), payload));
  }
}
