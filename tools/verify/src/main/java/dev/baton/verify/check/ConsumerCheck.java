package dev.baton.verify.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.common.EventJson;
import dev.baton.common.InvalidInputException;
import dev.baton.verify.api.Deadline;
import dev.baton.verify.check.Violation.Kind;
import dev.baton.verify.history.StoredEvent;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks promise 5 on the output of {@code baton consume}: the sequences of each partition are
 * dense across all environments, and the checked environments have exactly the replicas' events.
 */
final class ConsumerCheck {
  private static final int CHUNK_BYTES = 1 << 16;

  private final Map<Shard, List<StoredEvent>> consumed = new HashMap<>();
  private final Map<Integer, Long> lastSequences = new HashMap<>();
  private long lineCount;
  private @Nullable String firstDefect;

  /** The part of an environment that is in one partition. */
  record Shard(String environment, int partition) {}

  private ConsumerCheck(Set<Shard> shards) {
    shards.forEach(shard -> consumed.put(shard, new ArrayList<>()));
  }

  /**
   * Waits until the consumer has passed the last of the {@code expected} events, at most until
   * {@code deadline}.
   */
  static void checkOutput(
      Path output,
      Map<Shard, List<StoredEvent>> expected,
      Deadline deadline,
      Violations violations) {
    // A restarted consumer may truncate the file, so each pass reads it from the start.
    ConsumerCheck check =
        deadline.pollUntil(
            () -> readOutput(output, expected.keySet()),
            pass -> expected.values().stream().allMatch(pass::hasPassed));
    if (check.firstDefect != null) {
      violations.addViolation(Kind.CONSUMER_MISMATCH, output + ": " + check.firstDefect);
    }
    expected.forEach((shard, events) ->
        LogCheck.findDifference(events, check.consumed.getOrDefault(shard, List.of()))
            .ifPresent(difference ->
                violations.addViolation(
                    Kind.CONSUMER_MISMATCH, output + ": " + shard + ": " + difference)));
  }

  private boolean hasPassed(List<StoredEvent> events) {
    return events.isEmpty()
        || lastSequences.getOrDefault(events.getLast().position().partition(), -1L)
            >= events.getLast().sequence();
  }

  private static ConsumerCheck readOutput(Path output, Set<Shard> shards) {
    ConsumerCheck check = new ConsumerCheck(shards);
    try (InputStream input = Files.newInputStream(output)) {
      // Only terminated lines count: the consumer may be writing the last one.
      ByteArrayOutputStream line = new ByteArrayOutputStream();
      for (long remainingBytes = Files.size(output);
          remainingBytes > 0;
          remainingBytes -= CHUNK_BYTES) {
        byte[] chunk = input.readNBytes(CHUNK_BYTES);
        int lineStart = 0;
        for (int i = 0; i < chunk.length; i++) {
          if (chunk[i] == '\n') {
            line.write(chunk, lineStart, i - lineStart);
            check.addLine(line.toByteArray());
            line.reset();
            lineStart = i + 1;
          }
        }
        line.write(chunk, lineStart, chunk.length - lineStart);
      }
    } catch (IOException e) {
      check.recordDefect("cannot read the file: " + e);
    }
    return check;
  }

  private void addLine(byte[] line) {
    lineCount++;
    try {
      addEvent(EventJson.parseTree(line));
    } catch (InvalidInputException | IllegalArgumentException e) {
      recordDefect("line " + lineCount + " is not an event: " + e.getMessage());
    }
  }

  private void addEvent(JsonNode json) {
    StoredEvent event = StoredEvent.fromJson(json);
    int partition = event.position().partition();
    Long lastSequence = lastSequences.put(partition, event.sequence());
    if (lastSequence != null && event.sequence() != lastSequence + 1) {
      recordDefect(
          "in partition %d, sequence %d follows %d"
              .formatted(partition, event.sequence(), lastSequence));
    }
    List<StoredEvent> events =
        consumed.get(new Shard(json.required("environment").asText(), partition));
    if (events != null) {
      events.add(event);
    }
  }

  private void recordDefect(String defect) {
    if (firstDefect == null) {
      firstDefect = defect;
    }
  }
}
