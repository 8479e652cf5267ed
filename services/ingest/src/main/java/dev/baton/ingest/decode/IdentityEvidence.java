package dev.baton.ingest.decode;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides whether a request identifies itself: whether another one with the same body can only be a
 * resend. A wrong yes loses events, and a wrong no stores a resend twice.
 *
 * <p>Senders copy one span ID or one precise time into many equal events, so either counts only for
 * an event that the request does not repeat.
 */
public final class IdentityEvidence {
  private static final int MIN_FRACTIONAL_TIME_COUNT = 4;
  private static final int MAX_TRACKED_SPAN_COUNT = 10_000;

  private final Set<Long> fractionalTimesMs = new HashSet<>();
  private final Map<Long, Long> timesMsBySpan = new HashMap<>();
  private final RepetitionTracker distinctiveEvents = new RepetitionTracker();
  private final RepetitionTracker spanIds = new RepetitionTracker();
  private boolean isSelfIdentifying;
  private String defaultDataset = "";

  // Of the current event.
  private boolean hasTime;
  private long timeMs;
  private long enclosingSpan;
  private boolean hasPreciseTime;
  private long spanId;
  private boolean hasDuration;

  IdentityEvidence() {}

  /** Returns whether the request identifies itself whatever its remaining events are. */
  public boolean isDecided() {
    return isSelfIdentifying;
  }

  /** Requires that all events have ended. */
  boolean isSelfIdentifying() {
    return isSelfIdentifying
        || distinctiveEvents.hasUnrepeatedHash()
        || (spanIds.distinctCount() > 1 && spanIds.hasUnrepeatedHash());
  }

  /** Sets a hash of an ID that is either the current event's own or that of its enclosing span. */
  public void setSpanId(long spanId) {
    this.spanId = spanId;
    enclosingSpan = spanId;
  }

  /** Forgets the current event's span ID unless the event has a time. */
  public void requireTimeForSpanId() {
    spanId = hasTime ? spanId : 0;
  }

  /** Records that the current event has a duration, as a span does. */
  public void markDuration() {
    hasDuration = true;
  }

  /** Records the bytes of the current event, once its time, span ID and duration are set. */
  public void recordContent(byte[] array, int start, int end) {
    if (!isSelfIdentifying && (hasPreciseTime || (spanId != 0 && hasDuration))) {
      distinctiveEvents.addHash(Hashing.xxh3_64().hashBytesToLong(array, start, end - start));
      isSelfIdentifying = distinctiveEvents.isFull();
    }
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
    hasPreciseTime = hasSubmillisecondDigits;
  }

  void endEvent() {
    if (hasTime && !isSelfIdentifying) {
      isSelfIdentifying = recordFractionalTime() || recordSpanTime();
    }
    if (spanId != 0 && !isSelfIdentifying) {
      spanIds.addHash(spanId);
      isSelfIdentifying = spanIds.isFull();
    }
    hasTime = false;
    hasPreciseTime = false;
    hasDuration = false;
    spanId = 0;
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
