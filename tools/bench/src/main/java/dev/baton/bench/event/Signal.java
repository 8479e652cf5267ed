package dev.baton.bench.event;

/** The kinds of generated events. */
public enum Signal {
  SPANS,
  LOGS
}
