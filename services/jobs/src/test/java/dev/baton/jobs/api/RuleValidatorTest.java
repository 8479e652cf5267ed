package dev.baton.jobs.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.FeatureGate;
import dev.baton.common.Json;
import dev.baton.common.UnavailableException;
import dev.baton.jobs.rule.TriggerSpec;
import dev.baton.metadata.registry.Environment;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RuleValidatorTest {
  @ParameterizedTest
  @CsvSource({"SUM, true", "MAX, false"})
  void failedQueryMakesOnlyASumWaitForItsWholeWindow(String op, boolean expected) {
    SignChecker unavailable =
        (_, _, _, _, _, _) -> {
          throw new UnavailableException("the query exceeded 5000 ms");
        };
    RuleValidator validator =
        new RuleValidator(FeatureGate.ALL_ENABLED, null, null, unavailable, null);
    String json =
        """
        {"name": "trigger", "query": {"calculations": [{"op": "%s", "column": "amount"}]},
         "threshold": {"op": ">", "value": 1}, "disabled": false}\
        """
            .formatted(op);

    assertThat(
            validator.hasNegativeValues(
                new Environment(1, "environment", List.of(0), List.of()),
                "api",
                Json.parse(json.getBytes(UTF_8), TriggerSpec.class)))
        .isEqualTo(expected);
  }
}
