package dev.baton.ingest.decode;

import java.util.HashMap;
import java.util.Map;

/** Tracks which hashes occur more than once in a request. The caller stops once it is full. */
final class RepetitionTracker {
  private static final int MAX_DISTINCT_COUNT = 64;

  private final Map<Long, Boolean> isRepeatedByHash = new HashMap<>();

  void addHash(long hash) {
    isRepeatedByHash.merge(hash, false, (_, _) -> true);
  }

  int distinctCount() {
    return isRepeatedByHash.size();
  }

  boolean isFull() {
    return distinctCount() >= MAX_DISTINCT_COUNT;
  }

  boolean hasUnrepeatedHash() {
    return isRepeatedByHash.containsValue(false);
  }
}
