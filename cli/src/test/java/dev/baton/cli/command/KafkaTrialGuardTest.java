package dev.baton.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.baton.common.ConflictException;
import dev.baton.common.Json;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaTrialGuardTest {
  @ParameterizedTest
  @CsvSource({
    "2, 2, ingest-0, green, true",
    "2, 4, controller-1, Green, true",
    "2, 4, ingest-0, green, false",
    "2, 2, controller-1, blue, false",
    "1, 2, controller-1, green, false",
    "3, 3, controller-1, green, false"
  })
  void refusesAPreflightOfKafkaWhileAControllerMayRunLevel2(
      int featureLevel, int supportedLevel, String oldNode, String target, boolean isRefused) {
    Map<String, Object> replies =
        Map.of(
            "/admin/upgrade",
            Map.of(
                "feature_level", featureLevel,
                "supported_level", supportedLevel,
                "blocked_by", List.of(oldNode)),
            "/admin/log-clusters",
            List.of(
                Map.of("name", "blue", "engine", "bookkeeper"),
                Map.of("name", "green", "engine", "kafka")),
            "/admin/nodes",
            List.of(
                Map.of("name", "controller-1", "role", "controller"),
                Map.of("name", "ingest-0", "role", "ingest")));

    ConflictException refusal =
        catchThrowableOfType(
            ConflictException.class,
            () ->
                KafkaTrialGuard.requireSafePreflight(
                    path -> Json.MAPPER.valueToTree(replies.get(path)), target));

    assertThat(refusal != null).isEqualTo(isRefused);
  }
}
