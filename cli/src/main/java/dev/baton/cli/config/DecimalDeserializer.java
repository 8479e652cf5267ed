package dev.baton.cli.config;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads integers as decimal. In YAML 1.1 a leading zero would make them octal. */
final class DecimalDeserializer<T> extends JsonDeserializer<T> {
  private final Class<T> type;
  private final Function<String, T> parser;
  private final @Nullable T absentValue;

  private DecimalDeserializer(Class<T> type, Function<String, T> parser, @Nullable T absentValue) {
    this.type = type;
    this.parser = parser;
    this.absentValue = absentValue;
  }

  static SimpleModule createModule() {
    return new SimpleModule()
        .addDeserializer(
            Integer.class, new DecimalDeserializer<>(Integer.class, Integer::valueOf, null))
        .addDeserializer(int.class, new DecimalDeserializer<>(int.class, Integer::valueOf, 0))
        .addDeserializer(Long.class, new DecimalDeserializer<>(Long.class, Long::valueOf, null))
        .addDeserializer(long.class, new DecimalDeserializer<>(long.class, Long::valueOf, 0L));
  }

  @Override
  public T deserialize(JsonParser input, DeserializationContext context) throws IOException {
    try {
      return parser.apply(input.getText().strip().replace("_", ""));
    } catch (NumberFormatException _) {
      throw context.weirdStringException(input.getText(), type, "not a decimal integer");
    }
  }

  @Override
  public @Nullable T getNullValue(DeserializationContext context) {
    return absentValue;
  }
}
