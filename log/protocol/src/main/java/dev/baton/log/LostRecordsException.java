package dev.baton.log;

/**
 * The servers of a log cluster lack confirmed records that were not trimmed. That says nothing
 * about a reader's checkpoint: it waits for a copy, a restored disk or an abandonment.
 */
public final class LostRecordsException extends LogMismatchException {
  public LostRecordsException(String message) {
    super(message);
  }
}
