package dev.baton.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.Json;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SwitchProgressTest {
  @ParameterizedTest
  @CsvSource({"complete, '  paused'", "roll_back, '  rollback paused'"})
  void namesTheDirectionOfAPausedSwitch(String goal, String expectedEnd) {
    assertThat(
            SwitchProgress.formatSwitch(
                Json.MAPPER.createObjectNode().put("state", "paused").put("goal", goal)))
        .endsWith(expectedEnd);
  }
}
