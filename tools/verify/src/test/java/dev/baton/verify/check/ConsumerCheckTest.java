package dev.baton.verify.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.Json;
import dev.baton.verify.api.Deadline;
import dev.baton.verify.history.EventIdentity;
import dev.baton.verify.history.StoredEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConsumerCheckTest {
  private static final String FIRST = formatLine("probe", 5);
  private static final String OTHER = formatLine("other", 6);
  private static final String LAST = formatLine("probe", 7);

  @TempDir Path directory;

  @Test
  void acceptsExactOutputWhoseLastLineIsStillBeingWritten() throws IOException {
    assertThat(checkOutput(FIRST + OTHER + LAST + "{\"partit")).isEmpty();
  }

  @Test
  void detectsRepeatedEvent() throws IOException {
    assertThat(checkOutput(FIRST + OTHER + OTHER + LAST)).contains("sequence 6 follows 6");
  }

  @Test
  void detectsSkippedEventOfAnotherEnvironment() throws IOException {
    assertThat(checkOutput(FIRST + LAST)).contains("sequence 7 follows 5");
  }

  @Test
  void detectsMissingEnd() throws IOException {
    assertThat(checkOutput(FIRST + OTHER)).contains("but found the end");
  }

  @Test
  void detectsChangedContent() throws IOException {
    assertThat(checkOutput(FIRST + OTHER + LAST.replace("api", "web"))).contains("at index 1");
  }

  @Test
  void detectsTornLine() throws IOException {
    assertThat(checkOutput(FIRST + "{\"partit" + OTHER + LAST)).contains("line 2 is not an event");
  }

  private String checkOutput(String content) throws IOException {
    List<StoredEvent> expected =
        List.of(
            StoredEvent.fromJson(Json.MAPPER.readTree(FIRST)),
            StoredEvent.fromJson(Json.MAPPER.readTree(LAST)));
    Violations violations = new Violations();
    ConsumerCheck.checkOutput(
        Files.writeString(directory.resolve("output"), content),
        Map.of(new ConsumerCheck.Shard("probe", 0), expected),
        Deadline.after(Duration.ZERO),
        violations);
    return violations.toList().stream().map(Violation::detail).collect(Collectors.joining());
  }

  private static String formatLine(String environment, long sequence) {
    return new String(
            Json.toBytes(
                Map.of(
                    "environment",
                    environment,
                    "partition",
                    0,
                    "epoch",
                    1,
                    "offset",
                    sequence,
                    "sequence",
                    sequence,
                    "dataset",
                    "api",
                    "time",
                    "2027-01-01T00:00:00Z",
                    "data",
                    Map.of(EventIdentity.ID_FIELD, sequence))),
            UTF_8)
        + "\n";
  }
}
