package dev.baton.query.spec;

import dev.baton.common.InvalidInputException;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which replicas may answer a request.
 *
 * @param minimums prefixes that the answer must contain
 * @param replica the only node that may answer
 */
public record Consistency(List<Coverage> minimums, boolean allowStale, @Nullable String replica) {
  static final int MAX_MINIMUM_COUNT = 100_000;

  private static final Pattern POSITION = Pattern.compile("(\\d{1,9}):(\\d{1,9}):(\\d{1,18})");

  static Consistency of(List<String> minPositions, List<Coverage> minCoverage, boolean allowStale) {
    Map<Integer, Coverage> minimums =
        Stream.concat(
                minPositions.stream().map(Consistency::parsePosition),
                minCoverage.stream().map(Coverage::withoutHistory))
            .collect(Collectors.toMap(Coverage::partition, minimum -> minimum, Coverage::extendTo));
    return new Consistency(List.copyOf(minimums.values()), allowStale, null);
  }

  private static Coverage parsePosition(String text) {
    Matcher matcher = POSITION.matcher(text.strip());
    if (!matcher.matches()) {
      throw new InvalidInputException(
          "min_positions: \"" + text + "\" must have the form PARTITION:EPOCH:OFFSET");
    }
    return new Coverage(
        Integer.parseInt(matcher.group(1)),
        Integer.parseInt(matcher.group(2)),
        Long.parseLong(matcher.group(3)) + 1,
        0,
        0);
  }
}
