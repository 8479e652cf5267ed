package dev.baton.common;

/** A value and its compare-and-set token. Versions are opaque: compare them only for equality. */
public record Versioned<T>(T value, long version) {
  /** The version of an entry that does not exist. */
  public static final long ABSENT = 0;
}
