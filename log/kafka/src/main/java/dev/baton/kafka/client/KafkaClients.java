package dev.baton.kafka.client;

import dev.baton.common.Service;
import java.time.Duration;
import org.apache.kafka.clients.admin.Admin;

/** One process's connections to a Kafka cluster. Thread-safe. */
record KafkaClients(
    Admin admin, ProducerPool producers, RangeFetcher fetcher, DiskReserve diskReserve)
    implements Service {
  static KafkaClients openClients(ClientSettings settings, String topic) {
    Admin admin = settings.createAdmin();
    return new KafkaClients(
        admin,
        new ProducerPool(settings::createProducer),
        new RangeFetcher(settings.createConsumer()),
        new DiskReserve(() -> BrokerDisk.describeDisks(admin, topic)));
  }

  @Override
  public void close() {
    fetcher.close();
    producers.close();
    admin.close(Duration.ZERO);
  }
}
