package dev.baton.writer;

import dev.baton.logclient.protocol.Ownership;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Decides when a node that does not write a partition should. Safety never depends on it. It counts
 * only time in which this node ran, so the node's own pause makes it suspect nobody.
 *
 * <p>Silence is evidence only against a writer that this node has heard since it became the writer.
 * Any other writer is suspected only if its log does not grow either. Otherwise two nodes that
 * cannot reach each other would take a partition from each other without end.
 */
final class AcquisitionPolicy {
  private static final long SILENCE_TIMEOUT_MS = 1_000;
  private static final long NO_APPEND_TIMEOUT_MS = 2_500;
  private static final long MAX_HEALTHY_SILENCE_MS = 500;
  private static final long DELAY_PER_RANK_MS = 1_500;
  private static final long DELAY_PER_LIVE_RANK_MS = 5_000;
  private static final long EXPECTED_TAKEOVER_MS = 600;
  private static final long USUAL_ELECTION_END_MS = 2_000;
  private static final long CREATION_DELAY_PER_RANK_MS = 10_000;
  private static final long REBALANCE_DELAY_MS = 2_000;
  private static final long REBALANCE_DELAY_AFTER_FAILURE_MS = 10_000;
  private static final int MAX_RECEIVE_COUNT = 16;
  private static final int MAX_REBALANCE_COUNT = 2;

  enum Action {
    NONE,
    CREATE,
    TAKE_OVER,
    /** Ask the live writer for a planned handoff. */
    RECEIVE,
    /** Leave a failed log cluster. Only the {@link EvacuationPolicy} chooses it. */
    EVACUATE,
    /** Find out whether the log still grows. */
    PROBE_LOG
  }

  private final String nodeName;
  private final UnaryOperator<String> zones;
  private List<String> candidates = List.of();
  private String writer = Ownership.UNKNOWN.writer();
  private boolean hasReceivedHeartbeat;
  private boolean isWriterStopping;
  private boolean wasIsolated;
  private boolean hasHeardFirstStandby;
  private long heartbeatAgeMs;
  private long silenceAtRouteReadMs = -1;

  /** For how long the writer has answered with complete deltas, under the same placement. */
  private long inSyncDurationMs = -1;

  private long rebalanceDelayMs = REBALANCE_DELAY_MS;

  AcquisitionPolicy(String nodeName, UnaryOperator<String> zones) {
    this.zones = zones;
    this.nodeName = nodeName;
  }

  boolean isCandidate() {
    return candidates.contains(nodeName);
  }

  /** Returns whether the placement prefers two other nodes. */
  boolean isThirdCandidate() {
    return candidates.indexOf(nodeName) > 1;
  }

  boolean hasReceivedHeartbeat() {
    return hasReceivedHeartbeat;
  }

  boolean isWriterSilent() {
    return heartbeatAgeMs >= SILENCE_TIMEOUT_MS;
  }

  void setCandidates(List<String> newCandidates) {
    if (!newCandidates.equals(candidates)) {
      inSyncDurationMs = Math.min(inSyncDurationMs, 0);
      candidates = newCandidates;
    }
  }

  void setWriter(String newWriter) {
    if (!newWriter.equals(writer) || !isCandidate()) {
      writer = newWriter;
      hasReceivedHeartbeat = false;
      isWriterStopping = false;
      resetHeartbeatAge();
      inSyncDurationMs = -1;
    }
  }

  void advanceTime(long runningMs) {
    heartbeatAgeMs += runningMs;
    inSyncDurationMs = inSyncDurationMs < 0 || isWriterSilent() ? -1 : inSyncDurationMs + runningMs;
  }

  void recordHeartbeat(boolean isWarm, boolean isStopping) {
    if (isStopping && !isWriterStopping) {
      inSyncDurationMs = 0;
    }
    hasReceivedHeartbeat = true;
    isWriterStopping = isStopping;
    resetHeartbeatAge();
    inSyncDurationMs = isWarm ? Math.max(inSyncDurationMs, 0) : -1;
  }

  /**
   * Starts the delay of a later standby. An earlier one can do nothing while the controllers elect
   * a leader, and the two would then compete for every partition.
   */
  void recordRouteRead() {
    if (wasIsolated) {
      hasReceivedHeartbeat = false;
      resetHeartbeatAge();
    } else if (silenceAtRouteReadMs < 0 && isWriterSilent()) {
      silenceAtRouteReadMs = heartbeatAgeMs;
    }
  }

  /** Returns the standby whose takeover this one awaits, once that takes longer than usual. */
  Optional<String> findLateStandby() {
    return silenceAtRouteReadMs < 0
            || heartbeatAgeMs < silenceAtRouteReadMs + EXPECTED_TAKEOVER_MS
            || hasHeardFirstStandby
        ? Optional.empty()
        : rankStandbys().stream().findFirst().filter(first -> !first.equals(nodeName));
  }

  /**
   * Waits longer for a standby that is only slow. Competing would add to the load that slows it.
   */
  void recordStandbyReply() {
    hasHeardFirstStandby = silenceAtRouteReadMs >= 0;
  }

  /** Returns how many partitions the node may receive at once. A node that just started is slow. */
  int getMaxReceiveCount() {
    return isWriterStopping ? MAX_RECEIVE_COUNT : MAX_REBALANCE_COUNT;
  }

  boolean isRouteReadOverdue() {
    return hasReceivedHeartbeat
        && silenceAtRouteReadMs < 0
        && heartbeatAgeMs >= USUAL_ELECTION_END_MS;
  }

  /**
   * Records that this node may be the one that is cut off. Unless it has read the route since the
   * writer fell silent, its next successful read discards the silence as evidence.
   */
  void suspectIsolation() {
    wasIsolated = silenceAtRouteReadMs < 0 && isWriterSilent();
  }

  void recordLogGrowth() {
    resetHeartbeatAge();
  }

  /** Delays the partition's return to a node that lost it by a fault, which may recur. */
  void recordWriterStop(boolean wasPlanned) {
    rebalanceDelayMs = wasPlanned ? REBALANCE_DELAY_MS : REBALANCE_DELAY_AFTER_FAILURE_MS;
  }

  Action chooseAction() {
    if (writer.equals(nodeName)) {
      return Action.TAKE_OVER;
    }
    int index = candidates.indexOf(nodeName);
    if (index < 0) {
      return Action.NONE;
    }
    if (writer.equals(Ownership.UNKNOWN.writer())) {
      return heartbeatAgeMs >= index * CREATION_DELAY_PER_RANK_MS ? Action.CREATE : Action.NONE;
    }
    int writerIndex = candidates.indexOf(writer);
    boolean isPreferred = writerIndex < 0 || index < writerIndex;
    long rankDelayMs = (isPreferred ? index : index - 1) * DELAY_PER_RANK_MS;
    if (hasRankDelayElapsed()
        && heartbeatAgeMs >= (hasReceivedHeartbeat ? SILENCE_TIMEOUT_MS : NO_APPEND_TIMEOUT_MS)) {
      return Action.TAKE_OVER;
    }
    if (heartbeatAgeMs >= MAX_HEALTHY_SILENCE_MS) {
      return hasReceivedHeartbeat || writerIndex < 0 ? Action.NONE : Action.PROBE_LOG;
    }
    boolean isMoveDue =
        isWriterStopping
            ? inSyncDurationMs >= rankDelayMs
            : isPreferred && inSyncDurationMs >= rankDelayMs + rebalanceDelayMs;
    return isMoveDue ? Action.RECEIVE : Action.NONE;
  }

  private void resetHeartbeatAge() {
    heartbeatAgeMs = 0;
    silenceAtRouteReadMs = -1;
    wasIsolated = false;
    hasHeardFirstStandby = false;
  }

  private boolean hasRankDelayElapsed() {
    long delayPerRankMs = hasHeardFirstStandby ? DELAY_PER_LIVE_RANK_MS : DELAY_PER_RANK_MS;
    return silenceAtRouteReadMs < 0
        || heartbeatAgeMs
            >= silenceAtRouteReadMs + rankStandbys().indexOf(nodeName) * delayPerRankMs;
  }

  /** Ranks standbys in the writer's zone last, because they may have failed with it. */
  private List<String> rankStandbys() {
    String writerZone = zones.apply(writer);
    return candidates.stream()
        .filter(candidate -> !candidate.equals(writer))
        .sorted(Comparator.comparing(candidate -> zones.apply(candidate).equals(writerZone)))
        .toList();
  }
}
