package dev.baton.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.baton.cli.command.BatonCommand;
import dev.baton.testing.harness.Manual;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Covers the examples that {@code ManualIT} cannot run, because they need other machines. */
class ManualCommandsTest {
  private static final Pattern COMMAND = Pattern.compile("(?m)(?:^ *|bin/)baton ([^#|>\n]+)");
  private static final Pattern ARGUMENT = Pattern.compile("'[^']*'|\"[^\"]*\"|\\S+");

  @Test
  void everyCommandOfTheManualHasValidOptions() throws IOException {
    List<String> commands =
        Manual.listPages().stream()
            .flatMap(page -> Manual.listExamples(page, "sh").stream())
            .flatMap(example -> COMMAND.matcher(example.replace("\\\n", "")).results())
            .map(command -> command.group(1))
            .toList();

    assertThat(commands).hasSizeGreaterThan(20);
    for (String command : commands) {
      String[] arguments =
          ARGUMENT
              .matcher(command)
              .results()
              .map(argument -> argument.group().replaceAll("^['\"]|['\"]$", ""))
              .toArray(String[]::new);
      assertThatCode(() -> BatonCommand.createCommandLine(arguments).parseArgs(arguments))
          .as("baton " + command)
          .doesNotThrowAnyException();
    }
  }
}
