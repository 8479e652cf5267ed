package dev.baton.bench.event;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Attributes outside OpenTelemetry's conventions. All services share these objects, and each
 * customer sends them under its own namespace.
 */
final class CustomFields {
  private static final List<Function<String, Field>> SCALAR_FACTORIES =
      Stream.concat(
              FieldCatalog.CUSTOM_FIELD_FACTORIES.stream(),
              Stream.<Function<String, Field>>of(
                  prefix -> Field.ofHex(prefix + "ref", 12, event -> event.random.nextLong()),
                  prefix -> Field.ofHex(prefix + "key", 16, event -> event.random.nextLong()),
                  prefix -> Field.ofNumbered(prefix + "org", "org-", event -> event.userId % 5000)))
          .toList();

  static final List<Field> SCALARS = createScalars("");

  static final List<Field> ARRAYS_AND_OBJECTS =
      FieldCatalog.NOUNS.stream()
          .flatMap(noun -> Stream.of(createIdArray(noun), createTagArray(noun), createObject(noun)))
          .<Field>map(Field.Namespaced::new)
          .toList();

  static final List<Field> RESOURCE_FIELDS =
      Stream.of(
              Field.ofChoice(
                  "team", event -> event.service.seed() >>> 1, "core", "growth", "risk", "data"),
              Field.ofHex("build", 10, event -> event.service.seed() * (1 + event.podId % 2)),
              Field.ofNumbered("cell", "cell-", event -> event.podId % 6))
          .<Field>map(Field.Namespaced::new)
          .toList();

  private CustomFields() {}

  /** Returns every scalar attribute of every noun, with {@code nounSuffix} after the noun. */
  static List<Field> createScalars(String nounSuffix) {
    return FieldCatalog.NOUNS.stream()
        .flatMap(noun ->
            SCALAR_FACTORIES.stream().map(factory -> factory.apply(noun + nounSuffix + ".")))
        .<Field>map(Field.Namespaced::new)
        .toList();
  }

  private static Field createIdArray(String noun) {
    return Field.ofArray(Field.ofInteger(noun + ".ids", event -> event.random.nextInt(5_000_000)));
  }

  private static Field createTagArray(String noun) {
    return Field.ofArray(
        Field.ofSkewedChoice(noun + ".tags", "new", "gift", "bulk", "trial", "priority", "eu"));
  }

  private static Field createObject(String noun) {
    return Field.ofObject(
        noun + ".detail",
        Field.ofInteger("version", event -> event.drawLogUniform(6)),
        Field.ofObject(
            "price",
            Field.ofFraction("amount", event -> 10 * event.drawLogUniform(16)),
            Field.ofSkewedChoice("currency", "USD", "EUR", "GBP", "JPY")));
  }
}
