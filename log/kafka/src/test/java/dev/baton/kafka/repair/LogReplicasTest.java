package dev.baton.kafka.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogReplicasTest {
  /** Node 1 decides. Nodes 1 and 2 are eligible. Each copy is its integrity and its end offset. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INTACT 5    | INTACT 5    |          | false | 1
          INTACT 5    | INTACT 9    |          | false | 2
          INTACT 5    |             | INTACT 3 | false |
          INTACT 5    |             | INTACT 3 | true  | 1
          INTACT 5    |             | INTACT 9 | true  | 3
          UNCERTAIN 5 |             | INTACT 5 | true  |
          UNCERTAIN 5 | UNCERTAIN 6 |          | false | 2
          UNCERTAIN 5 | DAMAGED 2   | INTACT 3 | false | 1
          DAMAGED 9   | UNCERTAIN 6 |          | false | 2
          DAMAGED 2   |             | INTACT 9 | true  |
          DAMAGED 2   | DAMAGED 4   | INTACT 9 | true  |
          """)
  void selectsOnlyACopyThatIsKnownToBeComplete(
      String first, String second, String third, boolean hasTimedOut, Integer expectedId) {
    Map<Integer, LogState> copies = new HashMap<>();
    List<String> texts = Arrays.asList(first, second, third);
    for (int index = 0; index < texts.size(); index++) {
      if (texts.get(index) != null) {
        String[] parts = texts.get(index).split(" ", 2);
        copies.put(
            index + 1,
            new LogState(
                LogState.Integrity.valueOf(parts[0]),
                "id",
                0,
                Long.parseLong(parts[1]),
                1,
                null,
                ""));
      }
    }
    assertThat(
            new LogReplicas("id", Set.of(1, 2, 3), Set.of(1, 2), 1)
                .selectCompleteCopy(1, copies, hasTimedOut))
        .isEqualTo(expectedId == null ? OptionalInt.empty() : OptionalInt.of(expectedId));
  }
}
