package dev.baton.common;

/** Stored or transferred bytes fail their checksum, or have an unknown format or version. */
public class CorruptDataException extends RuntimeException {
  public CorruptDataException(String message) {
    super(message);
  }

  public CorruptDataException(String message, Throwable cause) {
    super(message, cause);
  }
}
