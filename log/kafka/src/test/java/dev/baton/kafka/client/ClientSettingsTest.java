package dev.baton.kafka.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.InvalidInputException;
import dev.baton.common.TestPorts;
import java.util.Map;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.junit.jupiter.api.Test;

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
}
