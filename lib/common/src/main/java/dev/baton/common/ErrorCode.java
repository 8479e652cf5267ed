package dev.baton.common;

import java.util.Locale;

/** The kinds of failure. Clients see the lower-case names, so they never change. */
public enum ErrorCode {
  INVALID_INPUT,
  UNAUTHENTICATED,
  FORBIDDEN,
  NOT_FOUND,
  METHOD_NOT_ALLOWED,
  REQUEST_TIMEOUT,
  CONFLICT,
  UPGRADE_NOT_FINALIZED,
  TOO_LARGE,
  UNSUPPORTED_ENCODING,
  THROTTLED,
  UNAVAILABLE,
  CORRUPT_DATA,
  UNSUPPORTED_VERSION,
  INTERNAL;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
