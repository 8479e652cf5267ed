package dev.baton.kafka.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;

class FailureTimeoutsTest {
  /** Users copy that list, and a partial set can cause outages. */
  @Test
  void theManualListsExactlyTheSettings() throws IOException {
    String manual = Files.readString(Path.of("../../docs/log-engines.md"));
    Properties listed = new Properties();
    listed.load(new StringReader(manual.replaceFirst("(?s).*?```properties(.*?)```.*", "$1")));
    Map<Object, Object> expected = new HashMap<>();
    FailureTimeouts.SETTINGS.forEach((key, timeoutMs) -> expected.put(key, timeoutMs.toString()));
    assertThat(listed).containsExactlyInAnyOrderEntriesOf(expected);
  }
}
