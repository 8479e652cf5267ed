package dev.baton.ingest.decode;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides whether a request identifies itself: whether another one with the same body can only be a
 * resend. A wrong yes loses events, and a wrong no stores a resend twice.
 */
public final class IdentityEvidence {
  private static final int MIN_FRACTIONAL_TIME_COUNT = 4;
  private static final int MAX_TRACKED_SPAN_COUNT = 10_000;

  private final Set<Long> fractionalTimesMs = new HashSet<>();
  private final Map<Long, Long> timesMsBySpan = new HashMap<>();
  private boolean isSelfIdentifying;
  private String defaultDataset = "";

  // Of the current event.
  private boolean hasTime;
  private long timeMs;
  private long enclosingSpan;

  IdentityEvidence() {}

  public boolean isSelfIdentifying() {
    return isSelfIdentifying;
  }

  /** Records that an event is unique, as one with a span ID of its own is. */
  public void markSelfIdentifying() {
    isSelfIdentifying = true;
  }

  /** Sets the ID, or a hash of it, of the span to which the current event belongs. */
  public void setEnclosingSpan(long spanId) {
    enclosingSpan = spanId;
  }

  /**
   * Records that events got {@code dataset} from a header, so that the body does not determine
   * them.
   */
  public void recordDefaultDataset(String dataset) {
    defaultDataset = dataset;
  }

  /** Returns an empty string if no event got its dataset from a header. */
  String getDefaultDataset() {
    return defaultDataset;
  }

  void setTime(long timeMs, boolean hasSubmillisecondDigits) {
    this.timeMs = timeMs;
    hasTime = true;
    isSelfIdentifying |= hasSubmillisecondDigits;
  }

  void endEvent() {
    if (hasTime && !isSelfIdentifying) {
      isSelfIdentifying = recordFractionalTime() || recordSpanTime();
    }
    hasTime = false;
    enclosingSpan = 0;
  }

  private boolean recordFractionalTime() {
    return timeMs % 1_000 != 0
        && fractionalTimesMs.add(timeMs)
        && fractionalTimesMs.size() >= MIN_FRACTIONAL_TIME_COUNT;
  }

  /** Returns whether the enclosing span has an earlier event with another time. */
  private boolean recordSpanTime() {
    if (enclosingSpan != 0 && timesMsBySpan.size() < MAX_TRACKED_SPAN_COUNT) {
      timesMsBySpan.putIfAbsent(enclosingSpan, timeMs);
    }
    return timesMsBySpan.getOrDefault(enclosingSpan, timeMs) != timeMs;
  }
}
