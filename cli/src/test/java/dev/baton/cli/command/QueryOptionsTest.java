package dev.baton.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

final class QueryOptionsTest {
  @Test
  void buildsSpecificationFromOptions() {
    assertThat(
            buildSpec(
                "--calculate",
                "count",
                "--calculate",
                "P99( duration_ms )",
                "--where",
                "status>=500",
                "--where",
                "name = 'GET /a'",
                "--where",
                "error exists",
                "--where",
                "code in [1, 2]",
                "--by",
                "a, b",
                "--limit",
                "5"))
        .isEqualToIgnoringWhitespace(
            """
            {"calculations": [{"op": "count"}, {"op": "P99", "column": "duration_ms"}],
             "filters": [{"column": "status", "op": ">=", "value": 500},
                         {"column": "name", "op": "=", "value": "GET /a"},
                         {"column": "error", "op": "exists"},
                         {"column": "code", "op": "in", "value": [1, 2]}],
             "breakdowns": ["a", "b"], "limit": 5}
            """);
  }

  @Test
  void addsOptionsToFileWithByteOrderMark(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(directory.resolve("query.json"), "\uFEFF{\"breakdowns\": [\"a\"]}\r\n");
    assertThat(buildSpec("--spec", file.toString(), "--by", "b"))
        .isEqualTo("{\"breakdowns\":[\"a\",\"b\"]}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "status == 500",
        "status <> 500",
        "status => 500",
        "route =~ /x",
        "route !~ /x",
        "a >= 500 AND b = x",
        "a = 'x' or b = 'y'",
        "a = \"x\" && b = 1",
        "a=1,b=2",
        "a exists AND b = x",
        "duration_ms > 5ms",
        "bytes > 1,000",
        "a = 'x",
        "a in (1, 2)"
      })
  void rejectsMalformedFilterByValue(String filter) {
    assertThatThrownBy(() -> buildSpec("--where", filter))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(filter);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          version = 1.10 | "1.10"
          commit = 12e3 | "12e3"
          version in [1.10, 2, "x"] | ["1.10",2,"x"]
          ratio > .5 | 0.5
          day > 2027-01-08 | "2027-01-08"
          name = GET /a?b=c | "GET /a?b=c"
          title = 'this and that' | "this and that"
          error = true | true
          """)
  void keepsTheMeaningOfAValue(String filter, String expected) {
    assertThat(FilterExpressions.parseFilter(filter).get("value")).hasToString(expected);
  }

  private static String buildSpec(String... arguments) {
    return CommandLine.populateCommand(new QueryOptions(), arguments).buildSpec().toString();
  }
}
