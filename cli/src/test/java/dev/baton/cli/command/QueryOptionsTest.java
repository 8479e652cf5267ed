package dev.baton.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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

  @Test
  void rejectsMalformedFilterByValue() {
    assertThatThrownBy(() -> buildSpec("--where", "status == 500"))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("status == 500");
  }

  private static String buildSpec(String... arguments) {
    return CommandLine.populateCommand(new QueryOptions(), arguments).buildSpec().toString();
  }
}
