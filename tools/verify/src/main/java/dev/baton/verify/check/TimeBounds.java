package dev.baton.verify.check;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;

/** The time bounds of promises 3 and 4. Thread-safe. */
public final class TimeBounds {
  public static final Duration MAX_STALL = Duration.ofSeconds(5);
  private static final Duration MAX_STALENESS = Duration.ofSeconds(10);
  private static final Duration MAX_STALENESS_DURING_SWITCH = Duration.ofSeconds(60);

  private final NavigableSet<Integer> unknownPromises = new ConcurrentSkipListSet<>();
  private final NavigableSet<Long> switchTimesNs = new ConcurrentSkipListSet<>();

  private final NavigableMap<Long, Long> outageEndNsByStartNs = new ConcurrentSkipListMap<>();

  /**
   * Declares a fault that exceeds one zone. A wait that overlaps it counts only from {@code endNs},
   * which is {@link Long#MAX_VALUE} until a second call with the same {@code startNs} supplies it.
   */
  public void recordOutage(long startNs, long endNs) {
    outageEndNsByStartNs.put(startNs, endNs);
  }

  public boolean isLongStall(long sentNs, long ackedNs) {
    return countWaitNs(sentNs, ackedNs) > MAX_STALL.toNanos();
  }

  /** Records that a stall which ended at {@code ackedNs} may have begun at {@code earliestNs}. */
  public void recordPossibleStall(long earliestNs, long ackedNs) {
    if (isLongStall(earliestNs, ackedNs)) {
      unknownPromises.add(Violation.Kind.LONG_STALL.getPromise());
    }
  }

  /** Records that events acked after {@code earliestNs} were first seen at {@code answeredNs}. */
  public void recordPossibleStaleness(long earliestNs, long answeredNs) {
    if (isOverdue(earliestNs, answeredNs)) {
      unknownPromises.add(Violation.Kind.STALE_ANSWER.getPromise());
    }
  }

  /** Returns the promises whose time bound the samples were too sparse to establish. */
  public List<Integer> listUnknownPromises() {
    return List.copyOf(unknownPromises);
  }

  /** Records that a switch was unfinished at {@code nowNs}. */
  public void recordSwitch(long nowNs) {
    switchTimesNs.add(nowNs);
  }

  /**
   * Returns whether an event that was acked at {@code ackedNs} had to be queryable before {@code
   * nowNs}.
   */
  public boolean isOverdue(long ackedNs, long nowNs) {
    Long nextSwitchNs = switchTimesNs.ceiling(ackedNs);
    boolean isDuringSwitch =
        nextSwitchNs != null && nextSwitchNs - ackedNs <= MAX_STALENESS.toNanos();
    return countWaitNs(ackedNs, nowNs)
        > (isDuringSwitch ? MAX_STALENESS_DURING_SWITCH : MAX_STALENESS).toNanos();
  }

  private long countWaitNs(long startNs, long endNs) {
    Map.Entry<Long, Long> lastOutage = outageEndNsByStartNs.floorEntry(endNs);
    return endNs
        - (lastOutage == null
            ? startNs
            : Math.max(startNs, Math.min(endNs, lastOutage.getValue())));
  }
}
