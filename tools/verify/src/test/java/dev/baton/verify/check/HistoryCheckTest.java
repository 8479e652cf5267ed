package dev.baton.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.verify.check.Violation.Kind;
import dev.baton.verify.history.Coverage;
import dev.baton.verify.history.EnvironmentHistory;
import dev.baton.verify.history.EventIdentity;
import dev.baton.verify.history.LogPosition;
import dev.baton.verify.history.QueryAnswer;
import dev.baton.verify.history.SentBatch;
import dev.baton.verify.history.StoredEvent;
import dev.baton.verify.history.TestEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Each test changes one thing in a correct history, and expects the checker to name it. */
class HistoryCheckTest {
  private static final TestEnvironment ENVIRONMENT =
      new TestEnvironment("test", List.of(3), "", "");
  private static final long SECOND_NS = 1_000_000_000;

  // Batch 1 is acked before the others are sent; batches 2 and 3 are concurrent.
  private final List<SentBatch> batches =
      new ArrayList<>(
          List.of(createBatch(1, 2, 0, 1), createBatch(2, 1, 2, 4), createBatch(3, 1, 3, 5)));
  private final List<QueryAnswer> answers = new ArrayList<>();
  private final TimeBounds bounds = new TimeBounds();
  private final Violations violations = new Violations();
  private List<StoredEvent> stored = createEvents(10, 11, 20, 30);

  @Test
  void acceptsCorrectHistory() {
    answers.addAll(List.of(createAnswer(0, 2), createAnswer(2, 3), createAnswer(4, 100)));
    assertThat(checkHistory()).isEmpty();
  }

  @Test
  void acceptsConcurrentBatchesInEitherOrder() {
    stored = createEvents(10, 11, 30, 20);
    assertThat(checkHistory()).isEmpty();
  }

  @Test
  void acceptsUnackedBatchWhetherStoredOrNot() {
    batches.add(new SentBatch(4, 1, 0, 0, 0, List.of()));
    batches.add(new SentBatch(5, 1, 0, 0, 0, List.of()));
    stored = createEvents(10, 11, 20, 30, 40);
    assertThat(checkHistory()).isEmpty();
  }

  @Test
  void detectsLossAndDuplicateThatCancelInTheTotal() {
    stored = createEvents(10, 11, 20, 20);
    assertThat(checkHistory()).containsExactly(Kind.LOST_EVENT, Kind.DUPLICATE_EVENT);
  }

  @Test
  void detectsEventThatWasNeverSent() {
    stored = createEvents(10, 11, 20, 30, 90);
    assertThat(checkHistory()).containsExactly(Kind.UNKNOWN_EVENT);
  }

  @Test
  void detectsChangedField() {
    StoredEvent last = stored.removeLast();
    stored.add(
        new StoredEvent(
            last.position(), last.sequence(), last.id(), last.fingerprint() + 1, 0, true));
    assertThat(checkHistory()).containsExactly(Kind.CORRUPT_EVENT);
  }

  @Test
  void detectsBatchStoredAfterOneThatWasSentAfterItsAck() {
    stored = createEvents(20, 10, 11, 30);
    assertThat(checkHistory()).containsExactly(Kind.WRONG_ORDER);
  }

  @Test
  void doesNotCompareTimesOfDifferentClocks() {
    batches.set(0, new SentBatch(1, 2, 7, 0, SECOND_NS, batches.getFirst().positions()));
    stored = createEvents(20, 10, 11, 30);
    assertThat(checkHistory()).isEmpty();
  }

  @Test
  void detectsInterleavedBatches() {
    stored = createEvents(10, 20, 11, 30);
    assertThat(checkHistory()).containsExactly(Kind.SPLIT_BATCH);
  }

  @Test
  void detectsPartOfUnackedBatch() {
    batches.add(new SentBatch(4, 2, 0, 0, 0, List.of()));
    stored = createEvents(10, 11, 20, 30, 40);
    assertThat(checkHistory()).containsExactly(Kind.SPLIT_BATCH);
  }

  @Test
  void detectsResendAckedBeforeTheStoredPosition() {
    batches.set(2, batches.get(2).withAck(new LogPosition(3, 1, 99), 9 * SECOND_NS));
    assertThat(checkHistory()).containsExactly(Kind.WRONG_POSITION);
  }

  @Test
  void detectsAnswerWithRightCountOfWrongEvents() {
    answers.add(
        new QueryAnswer(
            "query-1",
            0,
            List.of(),
            List.of(),
            3,
            sumFingerprints(createEvents(10, 11, 30)),
            createAnswer(3, 0).coverage()));
    assertThat(checkHistory()).containsExactly(Kind.WRONG_ANSWER);
  }

  @Test
  void detectsCoverageWhosePositionAndSequenceDisagree() {
    answers.add(
        new QueryAnswer(
            "query-1",
            0,
            List.of(),
            List.of(),
            0,
            0,
            List.of(new Coverage(new LogPosition(3, 2, 2), 0))));
    assertThat(checkHistory()).containsExactly(Kind.WRONG_COVERAGE);
  }

  @Test
  void detectsMissingPartitionAndIgnoredMinimums() {
    List<Coverage> empty = createAnswer(0, 0).coverage();
    answers.add(new QueryAnswer("query-1", 0, List.of(), List.of(), 0, 0, List.of()));
    answers.add(
        new QueryAnswer("query-1", 0, batches.getFirst().positions(), List.of(), 0, 0, empty));
    answers.add(
        new QueryAnswer("query-1", 0, List.of(), createAnswer(2, 0).coverage(), 0, 0, empty));
    assertThat(checkHistory())
        .containsExactly(Kind.WRONG_COVERAGE, Kind.WRONG_COVERAGE, Kind.WRONG_COVERAGE);
  }

  @Test
  void detectsAnswerThatShowsPartOfBatch() {
    answers.add(createAnswer(1, 0));
    assertThat(checkHistory()).containsExactly(Kind.SPLIT_BATCH);
  }

  @Test
  void detectsAnswerOlderThanTenSeconds() {
    answers.addAll(List.of(createAnswer(3, 15), createAnswer(3, 16)));
    assertThat(checkHistory()).containsExactly(Kind.STALE_ANSWER);
  }

  @Test
  void answerMayOmitAnAddedPartitionOnlyWhileItsEventsAreRecent() {
    TestEnvironment widened = new TestEnvironment("test", List.of(0), "", "");
    for (long second : List.of(10L, 12L)) {
      answers.add(
          new QueryAnswer(
              "query-1",
              second * SECOND_NS,
              List.of(),
              List.of(),
              0,
              0,
              List.of(new Coverage(new LogPosition(0, 1, 0), 0))));
    }
    AnswerCheck.checkAnswers(
        new EnvironmentHistory(widened, batches, answers),
        Map.of(0, List.of(), 3, stored),
        bounds,
        violations);
    assertThat(getKinds()).containsExactly(Kind.STALE_ANSWER);
  }

  @Test
  void allowsSixtySecondsDuringSwitch() {
    bounds.recordSwitch(6 * SECOND_NS);
    answers.addAll(List.of(createAnswer(3, 65), createAnswer(3, 66)));
    assertThat(checkHistory()).containsExactly(Kind.STALE_ANSWER);
  }

  @Test
  void detectsReplicasThatDiffer() {
    LogCheck.compareReplicas(
        ENVIRONMENT,
        new TreeMap<>(Map.of("query-1", stored, "query-2", createEvents(10, 11, 30, 20))),
        violations);
    assertThat(getKinds()).containsExactly(Kind.REPLICA_MISMATCH);
  }

  private List<Kind> checkHistory() {
    EnvironmentHistory history = new EnvironmentHistory(ENVIRONMENT, batches, answers);
    LogCheck.checkEvents(history, Map.of(3, stored), violations);
    AnswerCheck.checkAnswers(history, Map.of(3, stored), bounds, violations);
    return getKinds();
  }

  private List<Kind> getKinds() {
    return violations.toList().stream().map(Violation::kind).toList();
  }

  private static SentBatch createBatch(long id, int eventCount, long sentSecond, long ackedSecond) {
    return new SentBatch(
        id,
        eventCount,
        0,
        sentSecond * SECOND_NS,
        ackedSecond * SECOND_NS,
        List.of(new LogPosition(3, 2, 50)));
  }

  /** Code 21 stands for event 1 of batch 2. Each batch starts a new record. */
  private static List<StoredEvent> createEvents(int... codes) {
    List<StoredEvent> events = new ArrayList<>();
    long offset = 0;
    for (int code : codes) {
      offset += code % 10 == 0 ? 1 : 0;
      long id = EventIdentity.composeId(code / 10, code % 10);
      events.add(
          new StoredEvent(
              new LogPosition(3, 2, offset),
              events.size(),
              id,
              EventIdentity.computeFingerprint(id),
              0,
              true));
    }
    return events;
  }

  private QueryAnswer createAnswer(int prefixLength, long sentSecond) {
    LogPosition end =
        prefixLength < stored.size()
            ? stored.get(prefixLength).position()
            : new LogPosition(3, 3, 0);
    return new QueryAnswer(
        "query-1",
        sentSecond * SECOND_NS,
        List.of(),
        List.of(),
        prefixLength,
        sumFingerprints(stored.subList(0, prefixLength)),
        List.of(new Coverage(end, prefixLength)));
  }

  private static long sumFingerprints(List<StoredEvent> events) {
    return events.stream().mapToLong(StoredEvent::fingerprint).sum();
  }
}
