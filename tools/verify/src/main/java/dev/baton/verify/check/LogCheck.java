package dev.baton.verify.check;

import dev.baton.verify.check.Violation.Kind;
import dev.baton.verify.history.EnvironmentHistory;
import dev.baton.verify.history.EventIdentity;
import dev.baton.verify.history.LogPosition;
import dev.baton.verify.history.SentBatch;
import dev.baton.verify.history.StoredEvent;
import dev.baton.verify.history.TestEnvironment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Collectors;

/** Checks promises 1 and 2: an environment holds each acked batch once, whole and in order. */
final class LogCheck {
  private final TestEnvironment environment;
  private final Map<Long, SentBatch> sentBatches;
  private final Map<Long, BitSet> storedIndexes = new HashMap<>();
  private final Violations violations;

  private LogCheck(EnvironmentHistory history, Violations violations) {
    this.environment = history.environment();
    this.sentBatches =
        history.batches().stream().collect(Collectors.toMap(SentBatch::id, batch -> batch));
    this.violations = violations;
  }

  /** {@code stored} maps each partition of the environment to its events, in export order. */
  static void checkEvents(
      EnvironmentHistory history, Map<Integer, List<StoredEvent>> stored, Violations violations) {
    LogCheck check = new LogCheck(history, violations);
    stored.values().forEach(check::checkPartition);
    history.batches().forEach(check::checkCompleteness);
  }

  /** Checks that all {@code exports}, by replica name, equal the first, and returns the first. */
  static List<StoredEvent> compareReplicas(
      TestEnvironment environment,
      SortedMap<String, List<StoredEvent>> exports,
      Violations violations) {
    List<StoredEvent> first = exports.firstEntry().getValue();
    exports.forEach((replica, events) ->
        findDifference(first, events)
            .ifPresent(difference ->
                violations.addViolation(
                    Kind.REPLICA_MISMATCH,
                    "%s: %s differs from %s %s"
                        .formatted(environment, replica, exports.firstKey(), difference))));
    return first;
  }

  /** Describes the first difference between two copies of a partition's events. */
  static Optional<String> findDifference(List<StoredEvent> expected, List<StoredEvent> actual) {
    int index = Arrays.mismatch(expected.toArray(), actual.toArray());
    return index < 0
        ? Optional.empty()
        : Optional.of(
            "at index %d, expected %s but found %s"
                .formatted(
                    index,
                    index < expected.size() ? expected.get(index) : "the end",
                    index < actual.size() ? actual.get(index) : "the end"));
  }

  private void checkPartition(List<StoredEvent> events) {
    Map<Integer, SentBatch> lastSentByClock = new HashMap<>();
    StoredEvent previous = null;
    for (StoredEvent event : events) {
      if (previous != null
          && (event.sequence() <= previous.sequence()
              || event.position().isBefore(previous.position()))) {
        reportViolation(Kind.WRONG_ORDER, event + " follows " + previous);
      }
      SentBatch batch = sentBatches.get(EventIdentity.getBatchId(event.id()));
      int index = EventIdentity.getIndex(event.id());
      if (batch == null || index >= batch.eventCount()) {
        reportViolation(Kind.UNKNOWN_EVENT, event + " was never sent");
      } else {
        checkIdentity(batch, index, event);
        if (index == 0) {
          checkPositions(batch, event);
          checkAcceptanceOrder(batch, event, lastSentByClock);
        } else if (previous == null
            || previous.id() != event.id() - 1
            || previous.sequence() != event.sequence() - 1) {
          reportViolation(Kind.SPLIT_BATCH, event + " follows " + previous);
        }
      }
      previous = event;
    }
  }

  private void checkIdentity(SentBatch batch, int index, StoredEvent event) {
    BitSet indexes = storedIndexes.computeIfAbsent(batch.id(), _ -> new BitSet());
    if (indexes.get(index)) {
      reportViolation(
          Kind.DUPLICATE_EVENT, event + " is a second copy; acks: " + batch.positions());
    }
    indexes.set(index);
    if (event.fingerprint() != EventIdentity.computeFingerprint(event.id())) {
      reportViolation(
          Kind.CORRUPT_EVENT, event + " has the wrong fingerprint " + event.fingerprint());
    } else if (!event.isIntact()) {
      reportViolation(Kind.CORRUPT_EVENT, event + " has other fields than were sent");
    }
  }

  private void checkPositions(SentBatch batch, StoredEvent event) {
    for (LogPosition acked : batch.positions()) {
      if (acked.partition() != event.position().partition() || acked.isBefore(event.position())) {
        reportViolation(Kind.WRONG_POSITION, event + " was acked at " + acked);
      }
    }
  }

  private void checkAcceptanceOrder(
      SentBatch batch, StoredEvent event, Map<Integer, SentBatch> lastSentByClock) {
    SentBatch lastSent = lastSentByClock.get(batch.clockId());
    if (lastSent == null || lastSent.firstSentNs() < batch.firstSentNs()) {
      lastSentByClock.put(batch.clockId(), batch);
    } else if (batch.isAcked() && batch.ackedNs() < lastSent.firstSentNs()) {
      reportViolation(
          Kind.WRONG_ORDER,
          event + " was acked before batch " + lastSent.id() + " was sent, but follows it");
    }
  }

  private void checkCompleteness(SentBatch batch) {
    int storedCount = storedIndexes.getOrDefault(batch.id(), new BitSet()).cardinality();
    if (storedCount < batch.eventCount() && (batch.isAcked() || storedCount > 0)) {
      reportViolation(
          batch.isAcked() ? Kind.LOST_EVENT : Kind.SPLIT_BATCH,
          "%d of the %d events of batch %d are stored; acks: %s"
              .formatted(storedCount, batch.eventCount(), batch.id(), batch.positions()));
    }
  }

  private void reportViolation(Kind kind, String detail) {
    violations.addViolation(kind, environment + ": " + detail);
  }
}
