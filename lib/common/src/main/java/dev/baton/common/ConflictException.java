package dev.baton.common;

/** A precondition on the current state did not hold, and nothing was changed. */
public class ConflictException extends BatonException {
  public ConflictException(String message) {
    super(ErrorCode.CONFLICT, message);
  }
}
