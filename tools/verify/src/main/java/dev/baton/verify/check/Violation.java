package dev.baton.verify.check;

import java.util.Locale;

/** Evidence that a promise did not hold. */
public record Violation(int promise, Kind kind, String detail) {
  /** The ways in which a history can contradict the promises. */
  public enum Kind {
    LOST_EVENT(1),
    DUPLICATE_EVENT(1),
    UNKNOWN_EVENT(1),
    CORRUPT_EVENT(1),
    WRONG_POSITION(1),
    REPLICA_MISMATCH(1),
    REPLICA_UNAVAILABLE(1),
    SPLIT_BATCH(2),
    WRONG_ORDER(2),
    WRONG_ANSWER(3),
    WRONG_COVERAGE(3),
    STALE_ANSWER(3),
    FINAL_REFUSAL(4),
    NEVER_ACKED(4),
    LONG_STALL(4),
    CONSUMER_MISMATCH(5),
    WRONG_JOB_COUNT(5),
    INCONSISTENT_AUDIT(5);

    private final int promise;

    Kind(int promise) {
      this.promise = promise;
    }

    int getPromise() {
      return promise;
    }

    /** Time bounds are promised only while at most one zone is faulty. All else always holds. */
    public boolean isTimeBound() {
      return this == STALE_ANSWER || this == LONG_STALL;
    }
  }

  @Override
  public String toString() {
    return "promise %d, %s: %s".formatted(promise, kind.name().toLowerCase(Locale.ROOT), detail);
  }
}
