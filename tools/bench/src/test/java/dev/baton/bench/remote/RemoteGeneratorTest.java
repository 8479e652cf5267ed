package dev.baton.bench.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.Endpoint;
import dev.baton.common.TestPorts;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RemoteGeneratorTest {
  @Test
  void coordinatorAcceptsOnlyHoldersOfTheAdminToken() throws IOException {
    Endpoint address = new Endpoint("127.0.0.1", TestPorts.reservePort());
    CompletableFuture<List<RemoteGenerator>> accepted =
        CompletableFuture.supplyAsync(() -> RemoteGenerator.acceptGenerators(address, "token", 1));
    try (Socket socket = CoordinatedLoad.connectCoordinator(address)) {
      assertThatThrownBy(() -> new MessageChannel(socket, "other", false))
          .hasMessageContaining("does not have the same admin token");
    }
    assertThat(accepted).isNotDone();
    try (MessageChannel channel =
            new MessageChannel(CoordinatedLoad.connectCoordinator(address), "token", false);
        RemoteGenerator generator = accepted.join().getFirst()) {
      generator.startLoad();
      assertThat(channel.receiveMessage(String.class, Duration.ofMinutes(1))).isEqualTo("start");
    }
  }
}
