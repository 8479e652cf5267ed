package dev.baton.verify.probe;

import static java.util.Objects.requireNonNull;

import dev.baton.verify.api.Deadline;
import dev.baton.verify.api.TaskGroup;
import dev.baton.verify.check.ClusterCheck;
import dev.baton.verify.check.Violation.Kind;
import dev.baton.verify.history.EnvironmentHistory;
import dev.baton.verify.history.LogPosition;
import dev.baton.verify.history.SentBatch;
import dev.baton.verify.history.TestEnvironment;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sends, resends and queries the batches of one environment, and records its history. Thread-safe.
 */
public final class EnvironmentProbe {
  private static final int MAX_BATCHES_IN_FLIGHT = 4;
  private static final int MAX_EVENTS_PER_BATCH = 4;

  /** Below the 15 minutes for which a repeated batch is recognized, with a margin for an outage. */
  private static final Duration MAX_RESEND_AGE = Duration.ofMinutes(10);

  private final ProbeContext context;
  private final ProbeSender sender;
  private final TestEnvironment environment;
  private final TaskGroup tasks;
  private final QueryProbe queries;
  private final JobProbe jobs;
  private final Map<Long, SentBatch> batches = new ConcurrentHashMap<>();
  private final Map<Integer, ProbeBatch> resendCandidates = new ConcurrentHashMap<>();
  private final AtomicLong nextBatchId =
      new AtomicLong(ThreadLocalRandom.current().nextLong(1L << 32));
  private final Semaphore batchPermits = new Semaphore(MAX_BATCHES_IN_FLIGHT);
  private final Semaphore resendPermit = new Semaphore(1);
  private final Semaphore queryPermit = new Semaphore(1);
  private final Semaphore jobPermit = new Semaphore(1);
  private final AtomicBoolean isQueryDue = new AtomicBoolean();
  private final AtomicBoolean isJobLagDue = new AtomicBoolean();
  private final AtomicLong resentCount = new AtomicLong();
  private final AtomicLong newestAckedSendNs = new AtomicLong(Long.MIN_VALUE);

  /** Creates the environment's rules, retrying until {@code deadline}. */
  public EnvironmentProbe(
      ProbeContext context,
      ProbeSender sender,
      TestEnvironment environment,
      TaskGroup tasks,
      Deadline deadline) {
    this.context = context;
    this.sender = sender;
    this.environment = environment;
    this.tasks = tasks;
    queries = new QueryProbe(context, environment);
    jobs = new JobProbe(context, environment, deadline);
  }

  public void awaitRulesActive(Deadline deadline) {
    jobs.awaitActive(deadline);
  }

  public void deleteRules(Deadline deadline) {
    jobs.deleteRules(deadline);
  }

  /** Sends a new batch in the background, unless too many are in flight. */
  public void startBatch() {
    startIfPermitted(batchPermits, this::sendNewBatch);
  }

  /** Sends a new batch in the background, and measures its freshness. */
  public void startSample() {
    requestQuery();
    startBatch();
  }

  /** Resends an acked batch of random age in the background. */
  public void startResend() {
    startIfPermitted(resendPermit, this::resendBatch);
  }

  /** Measures the freshness of the next ack. */
  public void requestQuery() {
    isQueryDue.set(true);
  }

  /** Measures the job lag of the next ack. */
  public void requestJobLag() {
    isJobLagDue.set(true);
  }

  public boolean hasAckedSince(long timeNs) {
    return newestAckedSendNs.get() >= timeNs;
  }

  public boolean hasAnsweredSince(long timeNs) {
    return queries.getNewestCoveredAckNs() >= timeNs;
  }

  public int getBatchCount() {
    return batches.size();
  }

  public long getResentCount() {
    return resentCount.get();
  }

  public EnvironmentHistory getHistory() {
    return new EnvironmentHistory(environment, List.copyOf(batches.values()), queries.getAnswers());
  }

  /** Checks that every batch was acked, and that both jobs counted exactly the stored events. */
  public void checkCounts(ClusterCheck check, Map<TestEnvironment, long[]> storedFingerprints) {
    for (SentBatch batch : batches.values()) {
      if (!batch.isAcked()) {
        context
            .violations()
            .addViolation(
                Kind.NEVER_ACKED,
                "%s: batch %d for partitions %s was never acked"
                    .formatted(
                        LatencyTracker.formatTime(batch.firstSentNs()),
                        batch.id(),
                        environment.partitions()));
      }
    }
    long[] fingerprints = storedFingerprints.get(environment);
    if (fingerprints != null) {
      jobs.checkCounts(check, fingerprints);
    }
  }

  private void startIfPermitted(Semaphore permits, Runnable task) {
    if (permits.tryAcquire()) {
      tasks.startTask(() -> {
        task.run();
        permits.release();
      });
    }
  }

  private void sendNewBatch() {
    ProbeBatch batch =
        new ProbeBatch(
            nextBatchId.getAndIncrement(),
            1 + ThreadLocalRandom.current().nextInt(MAX_EVENTS_PER_BATCH),
            Instant.now());
    long sentNs = System.nanoTime();
    batches.put(batch.id(), new SentBatch(batch.id(), batch.eventCount(), 0, sentNs, 0, List.of()));
    sendBatch(batch).ifPresent(position -> onFirstAck(batch, position, sentNs, System.nanoTime()));
  }

  private void onFirstAck(ProbeBatch batch, LogPosition position, long sentNs, long ackedNs) {
    jobs.recordAck(batch);
    long previousSentNs = newestAckedSendNs.getAndAccumulate(sentNs, Math::max);
    if (previousSentNs != Long.MIN_VALUE) {
      context.bounds().recordPossibleStall(previousSentNs, ackedNs);
    }
    context.acks().addSample(position.partition(), sentNs, ackedNs);
    if (context.bounds().isLongStall(sentNs, ackedNs)) {
      context
          .violations()
          .addViolation(
              Kind.LONG_STALL,
              "%s: a batch for partition %d was acked after %d ms"
                  .formatted(
                      LatencyTracker.formatTime(sentNs),
                      position.partition(),
                      TimeUnit.NANOSECONDS.toMillis(ackedNs - sentNs)));
    }
    // Slot i is replaced with probability 2^-(i+1), so the
    // candidates' ages span all orders of magnitude.
    resendCandidates.put(Long.numberOfTrailingZeros(ThreadLocalRandom.current().nextLong()), batch);
    if (isQueryDue.getAndSet(false)) {
      startIfPermitted(queryPermit, () -> queries.measureFreshness(position, ackedNs));
    }
    if (isJobLagDue.getAndSet(false)) {
      startIfPermitted(jobPermit, () -> jobs.measureLag(position, ackedNs));
    }
  }

  private void resendBatch() {
    long oldestNs = System.nanoTime() - MAX_RESEND_AGE.toNanos();
    List<ProbeBatch> candidates =
        resendCandidates.values().stream()
            .filter(batch -> requireNonNull(batches.get(batch.id())).firstSentNs() > oldestNs)
            .toList();
    if (!candidates.isEmpty()) {
      sendBatch(candidates.get(ThreadLocalRandom.current().nextInt(candidates.size())))
          .ifPresent(_ -> resentCount.incrementAndGet());
    }
  }

  private Optional<LogPosition> sendBatch(ProbeBatch batch) {
    return sender.sendUntilAcked(
        environment,
        batch,
        position ->
            batches.computeIfPresent(
                batch.id(), (_, sent) -> sent.withAck(position, System.nanoTime())));
  }
}
