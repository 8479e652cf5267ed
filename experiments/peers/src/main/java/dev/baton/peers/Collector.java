package dev.baton.peers;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.zip.GZIPInputStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;

/**
 * Decodes and encodes each request as the OpenTelemetry Collector does, and acks after Kafka has.
 * Arguments: Kafka's address, and the port.
 */
final class Collector {
  private static final int THREAD_COUNT = 3;

  private Collector() {}

  static void main(String[] arguments) throws IOException {
    System.setProperty("sun.net.httpserver.maxIdleConnections", "8192");
    System.setProperty("sun.net.httpserver.nodelay", "true");
    KafkaProducer<byte[], byte[]> producer =
        new KafkaCluster(arguments[0], PipelineBenchmark.BATCH_DELAY_MS).createProducer();
    producer.partitionsFor(PipelineBenchmark.TOPIC);
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[1])),
            1024);
    server.createContext("/v1/traces", exchange -> forwardRequest(exchange, producer));
    server.createContext("/readyz", exchange -> sendStatus(exchange, 200));
    server.setExecutor(Executors.newFixedThreadPool(THREAD_COUNT));
    server.start();
    System.out.println("ready");
  }

  private static void forwardRequest(HttpExchange exchange, KafkaProducer<byte[], byte[]> producer)
      throws IOException {
    byte[] request;
    try (InputStream body = new GZIPInputStream(exchange.getRequestBody(), 1 << 15)) {
      request = SpanRows.parseRequest(body.readAllBytes()).toByteArray();
    }
    producer.send(
        new ProducerRecord<>(PipelineBenchmark.TOPIC, request),
        (record, failure) -> sendReply(exchange, record, failure));
  }

  /** The load generator requires the position header. */
  private static void sendReply(HttpExchange exchange, RecordMetadata record, Exception failure) {
    exchange
        .getResponseHeaders()
        .set("Baton-Position", record.partition() + ":1:" + record.offset());
    sendStatus(exchange, failure == null ? 200 : 500);
  }

  private static void sendStatus(HttpExchange exchange, int status) {
    try (exchange) {
      exchange.sendResponseHeaders(status, -1);
    } catch (IOException e) {
      System.err.println("Cannot send a reply: " + e);
    }
  }
}
