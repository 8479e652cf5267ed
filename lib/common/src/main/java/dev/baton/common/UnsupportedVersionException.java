package dev.baton.common;

/** Intact data that a newer release wrote. It is never a reason to repair or delete anything. */
public class UnsupportedVersionException extends BatonException {
  /** Reports that {@code source} has {@code content}, such as "BMAN version 3". */
  public UnsupportedVersionException(String source, String content) {
    super(
        ErrorCode.UNSUPPORTED_VERSION,
        "%s has %s, which only a newer release of Baton reads".formatted(source, content));
  }
}
