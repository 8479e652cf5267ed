package dev.baton.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.lang.ref.WeakReference;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonTest {
  enum Order {
    ASCENDING,
    DESCENDING
  }

  record Request(List<String> filters, Long timeRange, Order order) {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [{"filters":["a"],"filters":[]}] | Duplicate field 'filters'
          [{"order":1}]                    | [0].order: value "1" is not one of [ascending, descending]
          [{"time_range":"1h"}]            | [0].time_range: value "1h" is not an integer
          [{"time_range":1.5}]             | [0].time_range: value "1.5" is not an integer
          [{"timeRange":1}]                | [0].timeRange: unsupported field
          "text"                           | expected an array
          """)
  void namesTheInvalidFieldAndValue(String json, String message) {
    assertThatThrownBy(() -> Json.parse(json.getBytes(UTF_8), Request[].class))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(message);
  }

  @Test
  void retainsNoFieldNameOfADocument() {
    byte[] json = ("{\"" + "x".repeat(10_000) + "\": 1}").getBytes(UTF_8);
    WeakReference<String> name =
        new WeakReference<>(Json.parse(json, JsonNode.class).fieldNames().next());

    System.gc();

    assertThat(name.refersTo(null)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"[{\"filters\":[hunter2]}]", "hunter2"})
  void omitsAnUnquotedValue(String json) {
    assertThatThrownBy(() -> Json.parse(json.getBytes(UTF_8), Request[].class))
        .hasMessageNotContaining("hunter2")
        .hasMessageContaining("Unquoted text");
  }
}
