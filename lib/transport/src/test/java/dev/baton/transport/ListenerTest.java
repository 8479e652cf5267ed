package dev.baton.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.Endpoint;
import dev.baton.common.TestPorts;
import io.netty.channel.ChannelPipeline;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ListenerTest {
  private static final int CONNECTION_COUNT = 50;

  @Test
  void acceptsAllQueuedConnectionsInOneLoopIteration() throws Exception {
    Endpoint endpoint = new Endpoint("127.0.0.1", TestPorts.reservePort());
    AtomicInteger acceptedCount = new AtomicInteger();
    CompletableFuture<Integer> countAfterFirstIteration = new CompletableFuture<>();
    Consumer<ChannelPipeline> countConnection =
        pipeline -> {
          acceptedCount.incrementAndGet();
          pipeline
              .channel()
              .eventLoop()
              .execute(() -> countAfterFirstIteration.complete(acceptedCount.get()));
        };
    try (NetworkThreads threads = new NetworkThreads(1);
        Listener _ =
            new Listener(endpoint, null, threads, new ConnectionMemory(), countConnection)) {
      // The connections queue up, because the listener's own thread opens them.
      threads
          .selectLoop()
          .submit(() -> {
            for (int i = 0; i < CONNECTION_COUNT; i++) {
              new Socket(endpoint.host(), endpoint.port()).close();
            }
            return CONNECTION_COUNT;
          })
          .get();
      assertThat(countAfterFirstIteration.get(30, TimeUnit.SECONDS)).isEqualTo(CONNECTION_COUNT);
    }
  }
}
