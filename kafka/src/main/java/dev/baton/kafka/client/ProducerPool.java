package dev.baton.kafka.client;

import dev.baton.common.Service;
import dev.baton.common.UnavailableException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;

/**
 * A process's producers, each created on first use. A broker fsyncs the partitions of one
 * connection sequentially, so a burst of appends must be spread over many connections. Thread-safe.
 */
final class ProducerPool implements Service {
  private static final int PRODUCER_COUNT =
      Math.clamp(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2), 2, 8);

  private record Member(Producer<byte[], byte[]> producer, AtomicBoolean hasSucceeded) {}

  private final ClientSettings settings;
  private final Map<Integer, Member> members = new HashMap<>();
  private final AtomicInteger nextIndex = new AtomicInteger();
  private boolean isClosed;

  ProducerPool(ClientSettings settings) {
    this.settings = settings;
  }

  /** Returns the indexes of the producers in rotation. */
  int chooseProducer() {
    return Math.floorMod(nextIndex.getAndIncrement(), PRODUCER_COUNT);
  }

  /**
   * Completes with the record's offset. Blocks while the producer lacks metadata or buffer space.
   */
  CompletableFuture<Long> sendRecord(int producerIndex, ProducerRecord<byte[], byte[]> record) {
    Member member = getMember(producerIndex);
    CompletableFuture<Long> offset = new CompletableFuture<>();
    Consumer<Exception> failSend =
        failure -> {
          // A producer whose first authentication fails never asks for its producer ID again.
          if (!member.hasSucceeded().get()) {
            discardMember(producerIndex, member);
          }
          offset.completeExceptionally(failure);
        };
    try {
      member
          .producer()
          .send(
              record,
              (stored, failure) -> {
                if (failure == null && stored.hasOffset()) {
                  member.hasSucceeded().set(true);
                  offset.complete(stored.offset());
                } else {
                  failSend.accept(
                      Objects.requireNonNullElseGet(
                          failure,
                          () -> new UnavailableException("the broker reported no offset")));
                }
              });
    } catch (KafkaException | IllegalStateException e) {
      failSend.accept(e);
    }
    return offset;
  }

  @Override
  public void close() {
    List<Member> created;
    synchronized (this) {
      isClosed = true;
      created = List.copyOf(members.values());
    }
    created.forEach(member -> member.producer().close(Duration.ZERO));
  }

  private synchronized Member getMember(int index) {
    if (isClosed) {
      throw new UnavailableException("the Kafka client is closed");
    }
    return members.computeIfAbsent(
        index,
        _ ->
            new Member(
                settings.createProducer(Runtime.getRuntime().maxMemory() / 16 / PRODUCER_COUNT),
                new AtomicBoolean()));
  }

  private void discardMember(int index, Member member) {
    synchronized (this) {
      members.remove(index, member);
    }
    Thread.startVirtualThread(() -> member.producer().close(Duration.ZERO));
  }
}
