package dev.baton.log;

/** A read began below the part of a segment that is retained for the registered consumers. */
public final class TrimmedRecordsException extends LogMismatchException {
  public TrimmedRecordsException(String message) {
    super(message);
  }
}
