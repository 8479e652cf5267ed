package dev.baton.scan;

/** Is told of memory before its allocation, and refuses it by throwing. */
@FunctionalInterface
public interface MemoryMeter {

  /** Reserves {@code bytes}, or releases them if negative. */
  void addBytes(long bytes);
}
