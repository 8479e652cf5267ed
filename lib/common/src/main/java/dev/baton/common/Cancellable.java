package dev.baton.common;

/** A timer or subscription. */
@FunctionalInterface
public interface Cancellable {
  /** Cancels it; further calls have no effect. */
  void cancel();
}
