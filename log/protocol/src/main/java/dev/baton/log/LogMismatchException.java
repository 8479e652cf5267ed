package dev.baton.log;

/** The log does not continue a checkpoint: it is a different, shortened or trimmed log. */
public class LogMismatchException extends RuntimeException {
  public LogMismatchException(String message) {
    super(message);
  }
}
