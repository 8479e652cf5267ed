package dev.baton.transport;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * Classifies peers by how they answer this process's requests. A peer's reply delay starts with the
 * first request after its latest reply, so one that is not asked is not suspected. Not thread-safe.
 */
public final class PeerFailureDetector {
  private static final int SAMPLE_COUNT = 5;

  /** What the requests so far show about one peer. */
  public enum State {
    /** It has never replied. */
    UNKNOWN,
    ALIVE,
    /** Its usual round trip, or its present reply delay, has reached {@code slowRoundTripMs}. */
    SLOW,
    /** Its reply delay has reached {@code replyTimeoutMs}. */
    SUSPECTED;

    public boolean isResponsive() {
      return this == ALIVE || this == SLOW;
    }
  }

  private static final class Peer {
    final long[] roundTripsMs = new long[SAMPLE_COUNT];
    long replyCount;
    long medianRoundTripMs;
    long latestRoundTripMs;
    OptionalLong firstUnansweredMs = OptionalLong.empty();
  }

  private final LongSupplier clockMs;
  private final long slowRoundTripMs;
  private final long replyTimeoutMs;
  private final Map<String, Peer> peers = new HashMap<>();

  public PeerFailureDetector(LongSupplier clockMs, long slowRoundTripMs, long replyTimeoutMs) {
    this.clockMs = clockMs;
    this.slowRoundTripMs = slowRoundTripMs;
    this.replyTimeoutMs = replyTimeoutMs;
  }

  public void recordRequest(String name) {
    Peer peer = peers.computeIfAbsent(name, _ -> new Peer());
    if (peer.firstUnansweredMs.isEmpty()) {
      peer.firstUnansweredMs = OptionalLong.of(clockMs.getAsLong());
    }
  }

  public void recordReply(String name, long roundTripMs) {
    Peer peer = peers.computeIfAbsent(name, _ -> new Peer());
    peer.firstUnansweredMs = OptionalLong.empty();
    peer.roundTripsMs[(int) (peer.replyCount++ % SAMPLE_COUNT)] = roundTripMs;
    peer.latestRoundTripMs = roundTripMs;
    long[] sorted = peer.roundTripsMs.clone();
    Arrays.sort(sorted);
    peer.medianRoundTripMs = sorted[SAMPLE_COUNT / 2];
  }

  /** Makes every peer that is not in {@code names} unknown. */
  public void retainPeers(Collection<String> names) {
    peers.keySet().retainAll(names);
  }

  /** Makes a peer unknown until its next reply. Its reply delay continues. */
  public void forgetReplies(String name) {
    peers.computeIfAbsent(name, _ -> new Peer()).replyCount = 0;
  }

  public State getState(String name) {
    Peer peer = peers.get(name);
    if (peer == null || peer.replyCount == 0) {
      return State.UNKNOWN;
    }
    if (measureReplyDelayMs(name) >= replyTimeoutMs) {
      return State.SUSPECTED;
    }
    return measureDelayMs(name) >= slowRoundTripMs ? State.SLOW : State.ALIVE;
  }

  /** Returns whether the latest reply was slow, or the next one is. */
  public boolean isLate(String name) {
    Peer peer = peers.get(name);
    return peer != null
        && Math.max(peer.latestRoundTripMs, measureReplyDelayMs(name)) >= slowRoundTripMs;
  }

  public long measureReplyDelayMs(String name) {
    Peer peer = peers.get(name);
    return peer == null || peer.firstUnansweredMs.isEmpty()
        ? 0
        : clockMs.getAsLong() - peer.firstUnansweredMs.getAsLong();
  }

  /** Returns the median of the latest five round trips, of which missing ones count as 0. */
  public long getRoundTripMs(String name) {
    Peer peer = peers.get(name);
    return peer == null ? 0 : peer.medianRoundTripMs;
  }

  /** Returns the present reply delay plus those of the latest five round trips that were slow. */
  public long sumRecentDelaysMs(String name) {
    Peer peer = peers.get(name);
    return peer == null
        ? 0
        : measureReplyDelayMs(name)
            + Arrays.stream(peer.roundTripsMs)
                .filter(durationMs -> durationMs >= slowRoundTripMs)
                .sum();
  }

  /** Returns the usual round trip or the present reply delay, whichever is longer. */
  public long measureDelayMs(String name) {
    return Math.max(getRoundTripMs(name), measureReplyDelayMs(name));
  }
}
