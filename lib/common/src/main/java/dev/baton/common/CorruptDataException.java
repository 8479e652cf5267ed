package dev.baton.common;

/** Stored or transferred bytes fail their checksum, or are malformed. */
public class CorruptDataException extends BatonException {
  public CorruptDataException(String message) {
    super(ErrorCode.CORRUPT_DATA, message);
  }

  public CorruptDataException(String message, Throwable cause) {
    super(ErrorCode.CORRUPT_DATA, message, cause);
  }
}
