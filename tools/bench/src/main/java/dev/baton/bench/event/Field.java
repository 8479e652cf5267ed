package dev.baton.bench.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** An attribute and the source of its values. The encoders escape no name or value. */
sealed interface Field {
  byte[] name();

  default void writeName(EventDraft event, ByteWriter output) {
    if (this instanceof Namespaced) {
      output.writeBytes(event.service.fieldPrefix());
    }
    output.writeBytes(name());
  }

  record Text(byte[] name, BiConsumer<EventDraft, ByteWriter> writer) implements Field {}

  record Integral(byte[] name, ToLongFunction<EventDraft> value) implements Field {}

  record Fractional(byte[] name, ToLongFunction<EventDraft> thousandths) implements Field {}

  record Flag(byte[] name, Predicate<EventDraft> value) implements Field {}

  /** An array of {@link EventDraft#drawArrayLength} values of {@code element}. */
  record Repeated(byte[] name, Field element) implements Field {}

  record Nested(byte[] name, List<Field> members) implements Field {}

  /** {@code field}, with the {@link ServiceSchema#fieldPrefix} of its sender before its name. */
  record Namespaced(Field field) implements Field {
    @Override
    public byte[] name() {
      return field.name();
    }
  }

  static Field ofArray(Field element) {
    return new Repeated(element.name(), element);
  }

  static Field ofObject(String name, Field... members) {
    return new Nested(name.getBytes(UTF_8), List.of(members));
  }

  static Field ofHex(String name, int digitCount, ToLongFunction<EventDraft> value) {
    return ofText(name, (event, output) -> output.writeHex(value.applyAsLong(event), digitCount));
  }

  static Field ofText(String name, BiConsumer<EventDraft, ByteWriter> writer) {
    return new Text(name.getBytes(UTF_8), writer);
  }

  static Field ofInteger(String name, ToLongFunction<EventDraft> value) {
    return new Integral(name.getBytes(UTF_8), value);
  }

  static Field ofFraction(String name, ToLongFunction<EventDraft> thousandths) {
    return new Fractional(name.getBytes(UTF_8), thousandths);
  }

  static Field ofFlag(String name, Predicate<EventDraft> value) {
    return new Flag(name.getBytes(UTF_8), value);
  }

  /** Selects one of {@code values} by the non-negative result of {@code selector}. */
  static Field ofChoice(String name, ToLongFunction<EventDraft> selector, String... values) {
    byte[][] encoded = Stream.of(values).map(value -> value.getBytes(UTF_8)).toArray(byte[][]::new);
    return ofText(
        name,
        (event, output) ->
            output.writeBytes(encoded[(int) (selector.applyAsLong(event) % encoded.length)]));
  }

  /** Selects one of {@code values} at random; earlier ones are more frequent. */
  static Field ofSkewedChoice(String name, String... values) {
    return ofChoice(name, event -> event.drawSkewedIndex(values.length), values);
  }

  static Field ofNumbered(String name, String prefix, ToLongFunction<EventDraft> number) {
    byte[] encodedPrefix = prefix.getBytes(UTF_8);
    return ofText(
        name,
        (event, output) -> {
          output.writeBytes(encodedPrefix);
          output.writeDecimal(number.applyAsLong(event));
        });
  }
}
