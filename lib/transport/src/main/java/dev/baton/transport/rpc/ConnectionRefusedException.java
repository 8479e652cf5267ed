package dev.baton.transport.rpc;

import dev.baton.common.UnavailableException;

/** The target's host answered that no process listens on the port. */
public final class ConnectionRefusedException extends UnavailableException {
  public ConnectionRefusedException(String message) {
    super(message);
  }
}
