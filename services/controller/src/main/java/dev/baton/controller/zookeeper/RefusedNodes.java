package dev.baton.controller.zookeeper;

import dev.baton.common.ThreadEventLoop;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The nodes that this controller keeps refusing, because they have seen other metadata.
 * Thread-safe.
 */
final class RefusedNodes {
  /** A refused node asks every controller again several times a second. */
  private static final long EXPIRY_MS = 5_000;

  private record Refusal(LineageHistory.Mismatch mismatch, long timeMs) {}

  private final Map<String, Refusal> refusalsByNode = new ConcurrentSkipListMap<>();

  void recordRefusal(String nodeName, LineageHistory.Mismatch mismatch) {
    refusalsByNode.put(nodeName, new Refusal(mismatch, ThreadEventLoop.readMonotonicMs()));
  }

  List<String> describeAll() {
    return describeMatching(_ -> true).toList();
  }

  /** Returns a node's proof that this metadata has lost committed changes. */
  Optional<String> findProofOfLoss() {
    return describeMatching(mismatch ->
            mismatch == LineageHistory.Mismatch.OUTDATED
                || mismatch == LineageHistory.Mismatch.INCOMPLETE_RESTORE)
        .findFirst();
  }

  private Stream<String> describeMatching(Predicate<LineageHistory.Mismatch> isIncluded) {
    refusalsByNode
        .values()
        .removeIf(refusal -> ThreadEventLoop.readMonotonicMs() - refusal.timeMs() > EXPIRY_MS);
    return refusalsByNode.entrySet().stream()
        .filter(entry -> isIncluded.test(entry.getValue().mismatch()))
        .map(entry -> entry.getValue().mismatch().describeFor(entry.getKey()));
  }
}
