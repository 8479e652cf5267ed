package dev.baton.verify.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;

/** The prefix of a partition below {@code end} and below {@code sequence}. */
public record Coverage(LogPosition end, long sequence) {
  /** Returns the entries of the {@code coverage} field of {@code reply}. */
  public static List<Coverage> parseReply(JsonNode reply) {
    return reply
        .required("coverage")
        .valueStream()
        .map(
            entry -> new Coverage(LogPosition.fromJson(entry), entry.required("sequence").asLong()))
        .toList();
  }

  public static Optional<Coverage> findPartition(List<Coverage> entries, int partition) {
    return entries.stream().filter(entry -> entry.end().partition() == partition).findFirst();
  }

  public static boolean isCovered(List<Coverage> entries, LogPosition position) {
    return findPartition(entries, position.partition())
        .filter(entry -> position.isBefore(entry.end()))
        .isPresent();
  }
}
