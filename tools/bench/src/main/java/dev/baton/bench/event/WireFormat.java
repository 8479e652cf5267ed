package dev.baton.bench.event;

/** The stock formats in which clients send a batch. */
public enum WireFormat {
  OTLP_HTTP,
  OTLP_GRPC,
  EVENTS_JSON
}
