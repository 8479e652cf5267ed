package dev.baton.bench.event;

/** Writes one request body. Calls nest as batch, resource, event. */
interface BatchEncoder {
  void beginResource(EventDraft event);

  /** Writes the current event, and then {@code spanEventCount} span events with the next IDs. */
  void writeEvent(EventDraft event, int spanEventCount);

  void endResource();

  void endBatch();
}
