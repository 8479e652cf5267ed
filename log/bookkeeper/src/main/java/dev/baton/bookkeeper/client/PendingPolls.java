package dev.baton.bookkeeper.client;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** The bookies whose poll is unanswered, with the round in which it was sent. Thread-safe. */
final class PendingPolls {
  private static final int MIN_BACKLOG_ROUND_COUNT = 2;
  private static final int ACK_QUORUM_SIZE = 2;

  private final Map<String, Long> sentRounds = new ConcurrentHashMap<>();

  void addPoll(String bookie, long round) {
    sentRounds.put(bookie, round);
  }

  void removePoll(String bookie) {
    sentRounds.remove(bookie);
  }

  boolean hasPoll(String bookie) {
    return sentRounds.containsKey(bookie);
  }

  /**
   * Returns a bookie whose poll has waited for two rounds, if all other {@code bookies} are
   * writable, so that no append depends on the requests that wait for it.
   */
  Optional<String> findBackloggedBookie(
      List<String> bookies, Predicate<String> isWritable, long round) {
    return bookies.stream()
        .filter(_ -> bookies.size() > ACK_QUORUM_SIZE)
        .filter(bookie -> round - sentRounds.getOrDefault(bookie, round) >= MIN_BACKLOG_ROUND_COUNT)
        .filter(bookie ->
            bookies.stream().allMatch(other -> other.equals(bookie) || isWritable.test(other)))
        .findFirst();
  }
}
