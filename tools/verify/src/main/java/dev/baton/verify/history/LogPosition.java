package dev.baton.verify.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The position of a record in one partition. Positions of different partitions have no order. */
public record LogPosition(int partition, long epoch, long offset) {
  private static final Pattern FORMAT = Pattern.compile("(\\d{1,9}):(\\d{1,18}):(\\d{1,18})");

  /** Parses the value of a {@code Baton-Position} header. */
  public static Optional<LogPosition> parseHeader(String text) {
    Matcher matcher = FORMAT.matcher(text);
    return matcher.matches()
        ? Optional.of(
            new LogPosition(
                Integer.parseInt(matcher.group(1)),
                Long.parseLong(matcher.group(2)),
                Long.parseLong(matcher.group(3))))
        : Optional.empty();
  }

  static LogPosition fromJson(JsonNode json) {
    return new LogPosition(
        json.required("partition").asInt(),
        json.required("epoch").asLong(),
        json.required("offset").asLong());
  }

  public boolean isBefore(LogPosition other) {
    return epoch != other.epoch ? epoch < other.epoch : offset < other.offset;
  }

  public static LogPosition selectLater(LogPosition first, LogPosition second) {
    return first.isBefore(second) ? second : first;
  }

  @Override
  public String toString() {
    return partition + ":" + epoch + ":" + offset;
  }
}
