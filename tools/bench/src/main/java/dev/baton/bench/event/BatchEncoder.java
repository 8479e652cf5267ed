package dev.baton.bench.event;

/** Writes one request body. Calls nest as batch, resource, event. */
interface BatchEncoder {
  void beginResource(EventDraft event);

  void writeEvent(EventDraft event);

  void endResource();

  void endBatch();
}
