package dev.baton.bookkeeper.client;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What a client has observed of each bookie, for placement and for the order of reads. Thread-safe.
 */
final class BookieStates {
  /** A read leaves its zone only if that saves more than this. */
  private static final double REMOTE_ZONE_PENALTY_MS = 120;

  private record Poll(boolean isLocal, boolean isWritable) {}

  private final Map<String, Poll> responsive = new ConcurrentHashMap<>();
  private final Map<String, ReadLoad> readLoads = new ConcurrentHashMap<>();

  /** Also decays the bookie's estimated read latency. */
  void recordPoll(String bookie, boolean isLocal, boolean isWritable) {
    responsive.put(bookie, new Poll(isLocal, isWritable));
    getReadLoad(bookie).decayEstimate();
  }

  ReadLoad getReadLoad(String bookie) {
    return readLoads.computeIfAbsent(bookie, _ -> new ReadLoad());
  }

  /** Ranks {@code bookie} last until it answers a poll. */
  void suspectBookie(String bookie) {
    responsive.remove(bookie);
  }

  /** Returns whether {@code bookie} is responsive, and in this process's zone. */
  boolean isLocal(String bookie) {
    Poll poll = responsive.get(bookie);
    return poll != null && poll.isLocal();
  }

  boolean isWritable(String bookie) {
    Poll poll = responsive.get(bookie);
    return poll != null && poll.isWritable();
  }

  /**
   * Orders {@code bookies} for reading: the local zone first unless it is slow, and unresponsive
   * ones last.
   */
  List<String> rankBookies(List<String> bookies) {
    return bookies.stream()
        .map(bookie -> Map.entry(bookie, estimateCostMs(bookie)))
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  private double estimateCostMs(String bookie) {
    Poll poll = responsive.get(bookie);
    return poll == null
        ? Double.POSITIVE_INFINITY
        : getReadLoad(bookie).estimateLatencyMs() + (poll.isLocal() ? 0 : REMOTE_ZONE_PENALTY_MS);
  }
}
