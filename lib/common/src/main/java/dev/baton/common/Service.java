package dev.baton.common;

/** Something that runs until it is closed. */
@FunctionalInterface
public interface Service extends AutoCloseable {
  /** Stops gracefully, and blocks for a bounded time. */
  @Override
  void close();
}
