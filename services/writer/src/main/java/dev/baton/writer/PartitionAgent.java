package dev.baton.writer;

import dev.baton.common.Backoff;
import dev.baton.common.ConflictException;
import dev.baton.common.UnavailableException;
import dev.baton.log.Checkpoint;
import dev.baton.log.route.Segment;
import dev.baton.log.state.PartitionState;
import dev.baton.log.state.StateDelta;
import dev.baton.log.write.Abandonment;
import dev.baton.log.write.Handoff;
import dev.baton.log.write.OpenSegment;
import dev.baton.log.write.PartitionWriter;
import dev.baton.log.write.Takeover;
import dev.baton.log.write.WriterContext;
import dev.baton.logclient.protocol.HeartbeatReply;
import dev.baton.logclient.protocol.HeartbeatRequest;
import dev.baton.logclient.protocol.Ownership;
import dev.baton.logclient.protocol.SealRequest;
import dev.baton.logclient.protocol.TailReply;
import dev.baton.logclient.protocol.WriterMethods;
import dev.baton.metadata.registry.Placement;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * One node's part in one partition. Confined to the host's loop. Its transitions:
 *
 * <ul>
 *   <li>standby to acquiring, when the {@link AcquisitionPolicy} says so;
 *   <li>acquiring to writing, or back to standby after a failed attempt;
 *   <li>writing to standby, after a handoff to another node, a failed append or news of a later
 *       epoch;
 *   <li>any phase to writing, after an evacuation. A takeover that is still in progress can then
 *       only fail.
 * </ul>
 */
final class PartitionAgent {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionAgent.class);
  private static final long SEAL_TIMEOUT_MS = 15_000;
  private static final Backoff BACKOFF = new Backoff(150, 1_500);
  private static final int FAILURES_PER_LOG_MESSAGE = 60;

  sealed interface Phase {}

  private record Standby() implements Phase {}

  private record Acquiring(AcquisitionPolicy.Action action) implements Phase {}

  record Writing(PartitionWriter writer, Handoff handoff, PartitionState state, SenderTable senders)
      implements Phase {}

  private final SupervisorContext host;
  private final int partition;
  private final AcquisitionPolicy policy;
  private final LogGrowthProbe probe;
  private final PartitionEvacuator evacuator;
  private PartitionState state;
  private Phase phase = new Standby();

  /**
   * Rises when an attempt or a writer starts, so that an attempt can tell that it was superseded.
   */
  private long phaseNumber;

  private CompletableFuture<StateDelta> sealReply = new CompletableFuture<>();
  private long answeredHeartbeatSentMs = Long.MIN_VALUE;
  private long droppedIdCount;
  private int knownEpoch;
  private int failureCount;
  private long nextAttemptMs = Long.MIN_VALUE;

  PartitionAgent(SupervisorContext host, int partition) {
    this.host = host;
    this.partition = partition;
    this.policy = new AcquisitionPolicy(host.nodeName(), host::getZone);
    this.probe = new LogGrowthProbe(host.writers(), partition, policy::recordLogGrowth);
    this.evacuator =
        new PartitionEvacuator(
            host, partition, segment -> startWriter(AcquisitionPolicy.Action.EVACUATE, segment));
    this.state = createEmptyState();
  }

  CompletableFuture<Integer> abandonSegment(Abandonment abandonment) {
    return evacuator.abandonSegment(abandonment, state, resumed -> state = resumed);
  }

  PartitionEvacuator evacuator() {
    return evacuator;
  }

  int partition() {
    return partition;
  }

  PartitionState state() {
    return state;
  }

  /** A writer that was never heard needs no grace period, because its log is the evidence. */
  boolean isInGracePeriod(DetectorClock clock) {
    return policy.hasReceivedHeartbeat() && clock.isInGracePeriod(answeredHeartbeatSentMs);
  }

  Ownership getOwnership() {
    return host.directory().getOwnership(partition);
  }

  Optional<Writing> getWriting() {
    return phase instanceof Writing writing ? Optional.of(writing) : Optional.empty();
  }

  boolean isReceiving() {
    return phase instanceof Acquiring acquiring
        && acquiring.action() == AcquisitionPolicy.Action.RECEIVE;
  }

  boolean isStandby() {
    return phase instanceof Standby && !evacuator.isInProgress();
  }

  boolean isSecondStandby() {
    return isStandby()
        && policy.isThirdCandidate()
        && !getOwnership().writer().equals(host.nodeName());
  }

  /** Returns the size of the dropped copy of the writer's window, or 0 if this node keeps one. */
  long droppedIdCount() {
    return droppedIdCount;
  }

  void stopWindowReplication() {
    droppedIdCount += state.window().idCount();
    state = createEmptyState();
  }

  void resumeWindowReplication() {
    droppedIdCount = 0;
  }

  HeartbeatRequest createHeartbeat() {
    return new HeartbeatRequest(
        partition, droppedIdCount > 0 ? HeartbeatRequest.NO_IDS : state.window().endIndex());
  }

  /** Returns whether this node should send heartbeats to the partition's writer. */
  boolean isFollowing() {
    return !(phase instanceof Writing) && policy.isCandidate();
  }

  /**
   * Reacts to the placement and the ownership, after this node has run for {@code runningMs} more.
   */
  void advanceTime(long runningMs) {
    policy.setCandidates(
        host.placements().getValue(partition).map(Placement::writers).orElse(List.of()));
    followOwnership();
    policy.advanceTime(runningMs);
    if (phase instanceof Writing writing
        && getOwnership().epoch() > writing.writer().segment().id().epoch()) {
      writing.writer().stopWriting(getOwnership().writer() + " has taken over");
    }
    if (policy.isWriterSilent() && !sealReply.isDone()) {
      sealReply.completeExceptionally(
          new UnavailableException("the writer stopped answering during a handoff"));
    }
    if (droppedIdCount > 0 && !isSecondStandby()) {
      resumeWindowReplication();
    }
    boolean needsState =
        !isStandby() || policy.isCandidate() || getOwnership().writer().equals(host.nodeName());
    if (!needsState && state.window().idCount() > 0) {
      state = createEmptyState();
    }
  }

  boolean isRouteReadOverdue() {
    return policy.isRouteReadOverdue();
  }

  void suspectIsolation() {
    policy.suspectIsolation();
  }

  Optional<String> findLateStandby() {
    return policy.findLateStandby();
  }

  void applyStandbyReply(TailReply reply) {
    host.directory().offerOwnership(partition, reply.ownership());
    policy.recordStandbyReply();
  }

  void applyHeartbeat(HeartbeatRequest request, HeartbeatReply reply, long sentMs) {
    answeredHeartbeatSentMs = sentMs;
    host.directory().offerOwnership(partition, reply.ownership());
    followOwnership();
    StateDelta delta = reply.delta();
    if (delta != null && reply.ownership().writer().equals(getOwnership().writer())) {
      boolean isApplicable = isStandby() && request.fromIndex() <= state.window().endIndex();
      if (isApplicable) {
        state.applyDelta(delta);
      }
      policy.recordHeartbeat(isApplicable && delta.isComplete(), reply.isStopping());
    }
  }

  /**
   * Makes a standby start what the policy chooses, given that the node is receiving {@code
   * receiveCount} partitions.
   */
  void maybeAcquirePartition(long receiveCount) {
    if (host.loop().monotonicMs() < nextAttemptMs) {
      return;
    }
    WriterContext context = host.writers();
    AcquisitionPolicy.Action action = policy.chooseAction();
    switch (action) {
      case NONE, EVACUATE -> failureCount = 0;
      case PROBE_LOG -> probe.maybeSampleEnd();
      case CREATE ->
          awaitAttempt(
              action,
              Takeover.createPartition(
                  context, partition, state, host.settings().initialLogCluster()));
      case TAKE_OVER -> {
        long attemptNumber = phaseNumber + 1;
        awaitAttempt(
            action,
            Takeover.takeOverPartition(
                context,
                partition,
                state,
                current -> phaseNumber == attemptNumber && isTakeoverNeeded(current)));
      }
      case RECEIVE -> {
        if (receiveCount < policy.getMaxReceiveCount()) {
          awaitAttempt(
              action, Handoff.receivePartition(context, partition, state, this::requestSeal));
        }
      }
    }
  }

  /** A new epoch shows that its writer made progress, also if that is the same node. */
  private void followOwnership() {
    Ownership ownership = getOwnership();
    policy.setWriter(ownership.writer());
    if (ownership.epoch() > knownEpoch) {
      knownEpoch = ownership.epoch();
      policy.recordLogGrowth();
    }
    evacuator.releaseWriterBelow(knownEpoch);
  }

  private boolean isTakeoverNeeded(Segment current) {
    host.directory().offerSegment(current);
    followOwnership();
    policy.recordRouteRead();
    return !evacuator.isInProgress() && policy.chooseAction() == AcquisitionPolicy.Action.TAKE_OVER;
  }

  private CompletableFuture<StateDelta> requestSeal(Segment successor) {
    sealReply =
        host.transport()
            .callNode(
                getOwnership().writer(),
                WriterMethods.SEAL,
                new SealRequest(successor, state.window().endIndex()),
                SEAL_TIMEOUT_MS)
            .copy();
    return sealReply;
  }

  private void awaitAttempt(
      AcquisitionPolicy.Action action, CompletableFuture<OpenSegment> attempt) {
    phase = new Acquiring(action);
    long attemptNumber = ++phaseNumber;
    host.loop()
        .onCompletion(
            attempt,
            segment -> startWriter(action, segment),
            failure -> {
              if (phaseNumber == attemptNumber) {
                abandonAttempt(action, failure);
              }
            });
  }

  private void startWriter(AcquisitionPolicy.Action action, OpenSegment segment) {
    LOG.info(
        "Writing segment {} on {} after {}",
        segment.segment().id(),
        segment.segment().logCluster(),
        action);
    host.meters()
        .counter("baton.writer.acquisitions", "action", action.name().toLowerCase(Locale.ROOT))
        .increment();
    Checkpoint previousEnd = state.checkpoint();
    PartitionWriter writer =
        new PartitionWriter(host.writers(), state, segment, this::handleWriterStop);
    Handoff handoff = new Handoff(host.writers(), writer);
    phase = new Writing(writer, handoff, state, new SenderTable());
    phaseNumber++;
    evacuator.setWriter(writer);
    failureCount = 0;
    host.directory().offerSegment(segment.segment());
    if (action == AcquisitionPolicy.Action.RECEIVE) {
      handoff.recordReceipt(previousEnd);
    }
  }

  private void abandonAttempt(AcquisitionPolicy.Action action, Throwable failure) {
    boolean isTransient = failure instanceof UnavailableException;
    // A conflict only means that another node has, or is getting, the partition.
    if (failureCount++ % FAILURES_PER_LOG_MESSAGE == 0 && !(failure instanceof ConflictException)) {
      LOG.atLevel(isTransient ? Level.INFO : Level.WARN)
          .setCause(isTransient ? null : failure)
          .log("{} of partition {} failed: {}", action, partition, failure.getMessage());
    }
    phase = new Standby();
    if (action == AcquisitionPolicy.Action.TAKE_OVER) {
      policy.suspectIsolation();
    }
    nextAttemptMs =
        host.loop().monotonicMs() + BACKOFF.drawDelayMs(failureCount, host.writers().random());
  }

  private void handleWriterStop(Segment latest) {
    phase = new Standby();
    host.directory().offerSegment(latest);
    policy.recordWriterStop(!latest.writer().equals(host.nodeName()));
  }

  private PartitionState createEmptyState() {
    return new PartitionState(host.writers().limits().deduplicationWindowMs());
  }
}
