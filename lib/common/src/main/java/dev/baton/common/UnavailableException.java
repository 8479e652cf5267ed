package dev.baton.common;

/** A transient fault. The caller may retry; a write may or may not have taken effect. */
public class UnavailableException extends RuntimeException {
  public UnavailableException(String message) {
    super(message);
  }

  public UnavailableException(String message, Throwable cause) {
    super(message, cause);
  }
}
