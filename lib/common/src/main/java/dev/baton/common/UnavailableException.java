package dev.baton.common;

/** A transient fault. The caller may retry; a write may or may not have taken effect. */
public class UnavailableException extends BatonException {
  public UnavailableException(String message) {
    super(ErrorCode.UNAVAILABLE, message);
  }

  public UnavailableException(String message, Throwable cause) {
    super(ErrorCode.UNAVAILABLE, message, cause);
  }
}
