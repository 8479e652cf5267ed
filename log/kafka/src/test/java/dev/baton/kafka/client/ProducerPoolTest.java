package dev.baton.kafka.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.Conditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

class ProducerPoolTest {
  private static final ProducerRecord<byte[], byte[]> RECORD =
      new ProducerRecord<>("topic", 0, new byte[1], new byte[1]);

  private final List<MockProducer<byte[], byte[]>> created = new ArrayList<>();

  @Test
  void replacesAProducerAfterATimeout() {
    try (ProducerPool pool =
        new ProducerPool(_ -> {
          created.add(
              new MockProducer<>(
                  false, null, new ByteArraySerializer(), new ByteArraySerializer()));
          return created.getLast();
        })) {
      CompletableFuture<Long> confirmed = pool.sendRecord(0, RECORD);
      CompletableFuture<Long> expired = pool.sendRecord(0, RECORD);
      created.getFirst().completeNext();
      created.getFirst().errorNext(new TimeoutException("the batch expired"));
      assertThat(confirmed).isCompletedWithValue(0L);
      assertThat(expired).isCompletedExceptionally();

      pool.sendRecord(0, RECORD);
      assertThat(created).hasSize(2);
      assertThat(created.getLast().history()).containsExactly(RECORD);
      Conditions.waitUntil(
          "the first producer is closed", Duration.ofSeconds(30), created.getFirst()::closed);
    }
  }
}
