package dev.baton.transport.http;

import java.util.OptionalInt;

/**
 * Recognizes valid credentials in a request's head. Runs on a network thread, and must not block.
 */
@FunctionalInterface
public interface ClientIdentifier {
  /**
   * Returns the owner of the request's share of memory, or nothing for unknown credentials. It
   * grants no access: each handler still checks the credentials.
   */
  OptionalInt identifyClient(RequestHead head);
}
