package dev.baton.bench.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Adds sparse attributes to a {@link VariedLayout}, for 1,500 fields in all. Immutable. */
final class WideLayout implements FieldLayout {
  private static final List<Field> CATALOG =
      IntStream.range(0, 10)
          .mapToObj(digit -> CustomFields.createScalars(Integer.toString(digit)))
          .flatMap(List::stream)
          .toList();

  private static final int SPARSE_FIELD_COUNT = 1380;

  /** The field at index {@code i} is in about one of {@code 1 + i / 2 / this} events. */
  private static final int SPARSITY_DIVISOR = 31;

  private static final int FIELDS_PER_TYPE_CHANGE = 50;
  private static final long NEW_NAME_INTERVAL_NS = 2_000_000_000L;
  private static final int LIVE_NEW_NAME_COUNT = 10;

  private final VariedLayout base;
  private final List<Field> sparseFields;

  WideLayout(SplittableRandom random) {
    base = new VariedLayout(random);
    sparseFields = Sampling.drawDistinct(CATALOG, SPARSE_FIELD_COUNT, random);
  }

  @Override
  public void drawAttributes(EventDraft event) {
    base.drawAttributes(event);
    for (int index = 0;
        index < SPARSE_FIELD_COUNT;
        index += 1 + event.random.nextInt(1 + index / SPARSITY_DIVISOR)) {
      Field field = sparseFields.get(index);
      boolean hasOtherType = index % FIELDS_PER_TYPE_CHANGE == 0 && event.random.nextInt(4) == 0;
      event.attributes.add(hasOtherType ? changeType(field) : field);
    }
    long nameNumber =
        event.sendTimeNs / NEW_NAME_INTERVAL_NS - event.random.nextInt(LIVE_NEW_NAME_COUNT);
    event.attributes.add(
        new Field.Namespaced(Field.ofInteger("experiment." + nameNumber, WideLayout::drawNumber)));
  }

  @Override
  public Stream<Field> listAttributes() {
    return Stream.concat(base.listAttributes(), sparseFields.stream());
  }

  /** Text becomes an integer, and every other type becomes text. */
  private static Field changeType(Field field) {
    String name = new String(field.name(), UTF_8);
    return new Field.Namespaced(
        field instanceof Field.Namespaced(Field.Text _)
            ? Field.ofInteger(name, WideLayout::drawNumber)
            : Field.ofNumbered(name, "", WideLayout::drawNumber));
  }

  private static long drawNumber(EventDraft event) {
    return event.drawLogUniform(10);
  }
}
