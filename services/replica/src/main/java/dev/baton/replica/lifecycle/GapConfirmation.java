package dev.baton.replica.lifecycle;

import dev.baton.replica.file.SequenceSet;
import java.util.List;

/**
 * The gaps with which a replica may answer. A peer may have read events before the log lost them,
 * so a new gap counts only once no peer that answers can fill it. Confined to the loop, except for
 * {@link #selectUnconfirmed}.
 */
final class GapConfirmation {
  /** A peer that cannot flush or be copied must not stop this replica's answers for longer. */
  static final long TIMEOUT_MS = 60_000;

  private volatile SequenceSet confirmed = new SequenceSet(List.of());
  private long deadlineMs = Long.MAX_VALUE;

  SequenceSet selectUnconfirmed(SequenceSet gaps) {
    return gaps.isEmpty() ? gaps : gaps.subtract(confirmed);
  }

  /**
   * {@code gaps} were known before the peers reported {@code fillable}, and are left after the
   * copy.
   */
  void recordSearch(SequenceSet gaps, SequenceSet fillable, long nowMs) {
    if (selectUnconfirmed(gaps).intersect(fillable).isEmpty() || nowMs >= deadlineMs) {
      confirmed = confirmed.union(gaps);
      deadlineMs = Long.MAX_VALUE;
    } else {
      deadlineMs = Math.min(deadlineMs, nowMs + TIMEOUT_MS);
    }
  }

  /** For the gaps of stored files, which a search has just failed to fill. */
  void confirmGaps(SequenceSet gaps) {
    confirmed = gaps;
  }
}
