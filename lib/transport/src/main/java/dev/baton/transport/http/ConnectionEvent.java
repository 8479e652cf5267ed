package dev.baton.transport.http;

/** What the server tells the handler of a connection. */
enum ConnectionEvent {
  /** The period of {@link HttpTimeouts} has passed. */
  TICK,
  /** The client should reconnect, and no request may fail for that. */
  RECONNECT,
  /** Answer the requests in progress, and then close. */
  DRAIN
}
