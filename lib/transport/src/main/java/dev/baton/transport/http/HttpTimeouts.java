package dev.baton.transport.http;

/**
 * When the server disconnects a client. Both limits count ticks of a timer, so that a pause of the
 * server is not held against its clients.
 *
 * @param tickMs a body that advances too little in one whole tick is refused
 * @param maxIdleTicks a connection without a request for this many ticks is closed
 */
record HttpTimeouts(long tickMs, int maxIdleTicks) {
  static final int MIN_BODY_BYTES_PER_TICK = 1_024;

  /** The idle timeout exceeds that of load balancers, so that they always close first. */
  static final HttpTimeouts DEFAULT = new HttpTimeouts(20_000, 33);
}
