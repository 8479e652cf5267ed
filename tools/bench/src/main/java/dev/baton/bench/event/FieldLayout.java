package dev.baton.bench.event;

import java.util.List;
import java.util.stream.Stream;

/** Decides which attributes each event of a service has. */
interface FieldLayout {
  /** Adds to {@link EventDraft#attributes}, and may set {@link EventDraft#kind}. */
  void drawAttributes(EventDraft event);

  /** Returns the attributes that queries may name. */
  Stream<Field> listAttributes();

  /** Gives every event the same attributes. */
  record Fixed(List<Field> fields) implements FieldLayout {
    @Override
    public void drawAttributes(EventDraft event) {
      event.attributes.addAll(fields);
    }

    @Override
    public Stream<Field> listAttributes() {
      return fields.stream();
    }
  }
}
