package dev.baton.bench.event;

import static dev.baton.bench.event.FieldCatalog.getCommonField;
import static dev.baton.bench.event.Sampling.drawDistinct;

import dev.baton.verify.history.EventIdentity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** The span kinds of one service, and the attributes that each may have. Immutable. */
final class VariedLayout implements FieldLayout {
  /** The request's context, which every kind has. Rules and checks rely on it. */
  private static final List<Field> REQUEST_FIELDS =
      List.of(
          getCommonField(Outcome.ROUTE_FIELD),
          getCommonField(Outcome.STATUS_FIELD),
          getCommonField("user.id"),
          getCommonField("request.id"),
          getCommonField(EventIdentity.ID_FIELD),
          getCommonField(EventIdentity.FINGERPRINT_FIELD));

  private static final int MIN_OTHER_KIND_COUNT = 3;
  private static final int SERVICE_SCALAR_COUNT = 80;

  // With the resource and the built-in fields, these make a third of a kind's fields optional.
  private static final int KIND_SCALAR_COUNT = 26;
  private static final int REQUIRED_SCALAR_COUNT = 10;
  private static final int REQUIRED_CONVENTIONAL_COUNT = 2;

  private record Attribute(Field field, int presencePercent) {}

  private record KindLayout(SpanKind kind, List<Attribute> attributes) {}

  private final List<KindLayout> kinds;

  VariedLayout(SplittableRandom random) {
    List<Field> scalars = drawDistinct(CustomFields.SCALARS, SERVICE_SCALAR_COUNT, random);
    int otherKindCount = random.nextInt(MIN_OTHER_KIND_COUNT, SpanKind.OTHER_KINDS.size() + 1);
    kinds =
        Stream.concat(
                Stream.of(SpanKind.HTTP_SERVER),
                drawDistinct(SpanKind.OTHER_KINDS, otherKindCount, random).stream())
            .map(kind -> createKindLayout(kind, scalars, random))
            .toList();
  }

  @Override
  public void drawAttributes(EventDraft event) {
    KindLayout layout = kinds.get(event.drawSkewedIndex(kinds.size()));
    event.kind = layout.kind();
    for (Attribute attribute : layout.attributes()) {
      if (attribute.presencePercent() == 100
          || event.random.nextInt(100) < attribute.presencePercent()) {
        event.attributes.add(attribute.field());
      }
    }
    if (event.isError()) {
      event.attributes.addAll(TextTemplates.EXCEPTION_FIELDS);
    }
  }

  @Override
  public Stream<Field> listAttributes() {
    return kinds.stream()
        .flatMap(kind -> kind.attributes().stream())
        .map(Attribute::field)
        .distinct();
  }

  private static KindLayout createKindLayout(
      SpanKind kind, List<Field> scalars, SplittableRandom random) {
    List<Attribute> attributes = new ArrayList<>();
    addAttributes(attributes, REQUEST_FIELDS, REQUEST_FIELDS.size(), random);
    addAttributes(attributes, kind.attributes(), REQUIRED_CONVENTIONAL_COUNT, random);
    addAttributes(
        attributes,
        drawDistinct(scalars, KIND_SCALAR_COUNT, random),
        REQUIRED_SCALAR_COUNT,
        random);
    addAttributes(
        attributes,
        drawDistinct(CustomFields.ARRAYS_AND_OBJECTS, random.nextInt(2), random),
        0,
        random);
    Collections.shuffle(attributes, random);
    return new KindLayout(kind, List.copyOf(attributes));
  }

  /** The fields after the first {@code requiredCount} are each in 10% to 90% of the events. */
  private static void addAttributes(
      List<Attribute> target, List<Field> fields, int requiredCount, SplittableRandom random) {
    for (int index = 0; index < fields.size(); index++) {
      target.add(
          new Attribute(fields.get(index), index < requiredCount ? 100 : random.nextInt(10, 91)));
    }
  }
}
