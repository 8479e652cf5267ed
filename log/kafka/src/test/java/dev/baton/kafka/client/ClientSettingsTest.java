package dev.baton.kafka.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.InvalidInputException;
import dev.baton.common.TestPorts;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientSettingsTest {
  @Test
  void refusesPropertiesThatDecideDurability() {
    assertThatThrownBy(() -> new ClientSettings("127.0.0.1:1", Map.of("acks", "1")))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("\"acks\" is not supported");
  }

  @Test
  void errorsNeverQuoteASecret() {
    // Without quotes around the password, Kafka's parser reports its second word as a key.
    ClientSettings settings =
        new ClientSettings(
            "127.0.0.1:" + TestPorts.reservePort(),
            Map.of(
                "security.protocol",
                "SASL_PLAINTEXT",
                "sasl.mechanism",
                "PLAIN",
                "sasl.jaas.config",
                PlainLoginModule.class.getName()
                    + " required username=me password=correct horsebattery;"));
    assertThatThrownBy(settings::createAdmin)
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("Value not specified")
        .hasMessageNotContaining("horsebattery")
        .hasNoCause();
  }

  @ParameterizedTest
  @ValueSource(strings = {"PLAINTEXT", "SASL_PLAINTEXT"})
  void clientDisconnectsFromAnHttpServerWithoutAwaitingTheDeclaredLength(String protocol)
      throws IOException {
    try (ServerSocket server =
        new ServerSocket(TestPorts.reservePort(), 1, InetAddress.getLoopbackAddress())) {
      Admin admin =
          new ClientSettings(
                  "127.0.0.1:" + server.getLocalPort(),
                  Map.of(
                      "security.protocol", protocol,
                      "sasl.mechanism", "PLAIN",
                      "sasl.jaas.config",
                          PlainLoginModule.class.getName() + " required username=a password=b;",
                      "request.timeout.ms", "600000",
                      "socket.connection.setup.timeout.ms", "600000",
                      "socket.connection.setup.timeout.max.ms", "600000"))
              .createAdmin();
      try (Socket connection = server.accept()) {
        connection.setSoTimeout(20_000);
        DataInputStream input = new DataInputStream(connection.getInputStream());
        input.skipNBytes(input.readInt());

        connection.getOutputStream().write("HTTP".getBytes(US_ASCII));

        assertThat(input.read()).isEqualTo(-1);
      } finally {
        admin.close(Duration.ZERO);
      }
    }
  }
}
