package dev.baton.common;

/** Input that no retry can make valid. The message names the field and the value. */
public class InvalidInputException extends BatonException {
  public InvalidInputException(String message) {
    super(ErrorCode.INVALID_INPUT, message);
  }

  public InvalidInputException(String message, Throwable cause) {
    super(ErrorCode.INVALID_INPUT, message, cause);
  }
}
