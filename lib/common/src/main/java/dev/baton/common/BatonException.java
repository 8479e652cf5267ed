package dev.baton.common;

import org.jspecify.annotations.Nullable;

/** An expected failure with a stable code. Codes that callers handle have their own subclass. */
public class BatonException extends RuntimeException {
  private final ErrorCode code;

  public BatonException(ErrorCode code, String message) {
    super(message);
    this.code = code;
  }

  public BatonException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  public ErrorCode code() {
    return code;
  }
}
