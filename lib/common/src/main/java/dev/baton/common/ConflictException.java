package dev.baton.common;

/** A precondition on the current state did not hold, and nothing was changed. */
public class ConflictException extends RuntimeException {
  public ConflictException(String message) {
    super(message);
  }
}
