package dev.baton.controller.cluster;

import dev.baton.common.Futures;
import dev.baton.log.segment.HealthCheck;
import java.util.Collection;
import java.util.Objects;
import java.util.stream.Collectors;

/** Formats parts of the messages that operators read. */
public final class Messages {
  private static final int MAX_LISTED_COUNT = 8;

  private Messages() {}

  /** Returns text such as {@code partitions 1, 2, 3}, shortened if there are many. */
  public static String describePartitions(Collection<Integer> partitions) {
    String listed =
        partitions.stream()
            .sorted()
            .limit(MAX_LISTED_COUNT)
            .map(String::valueOf)
            .collect(Collectors.joining(", "));
    int omittedCount = partitions.size() - MAX_LISTED_COUNT;
    return (partitions.size() == 1 ? "partition " : "partitions ")
        + listed
        + (omittedCount > 0 ? " and " + omittedCount + " more" : "");
  }

  public static String describeCheck(HealthCheck check) {
    return "\"%s\": %s (remedy: %s)".formatted(check.name(), check.detail(), check.remedy());
  }

  public static String describeFailure(Throwable failure) {
    Throwable cause = Futures.unwrapCause(failure);
    return Objects.requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName());
  }
}
