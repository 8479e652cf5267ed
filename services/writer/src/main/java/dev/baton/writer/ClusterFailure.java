package dev.baton.writer;

import dev.baton.log.segment.Availability;
import org.jspecify.annotations.Nullable;

/**
 * The kinds of failure of a log cluster, and the evidence for each. No fault of one zone provides
 * it.
 */
enum ClusterFailure {
  /** The cluster is dead, cut off, frozen or full. */
  NO_QUORUM("its servers accept appends in fewer than two zones", 300, 300),

  /** No failover explains why most partitions wait. */
  SLOW("it does not confirm appends in time", 300, 1_500),

  /** Some servers are down, and a partition has waited longer than any failover takes. */
  NO_FAILOVER("it has not recovered from the loss of servers", 15_000, 1_500);

  private static final long SLOW_STALL_MS = 1_500;
  private static final long SLOW_PEER_STALL_MS = 1_000;

  final String reason;

  /** A partition leaves only if it has itself waited this long. */
  final long minStallMs;

  /** For how long this node must have had the evidence. */
  final long minDurationMs;

  ClusterFailure(String reason, long minStallMs, long minDurationMs) {
    this.reason = reason;
    this.minStallMs = minStallMs;
    this.minDurationMs = minDurationMs;
  }

  boolean matchesAvailability(@Nullable Availability availability) {
    return switch (this) {
      case NO_QUORUM -> availability == Availability.NO_QUORUM;
      case SLOW -> availability != null && availability != Availability.QUORUM;
      case NO_FAILOVER -> availability == Availability.QUORUM;
    };
  }

  boolean matchesStalls(long medianStallMs, long maxStallMs) {
    return this == SLOW ? medianStallMs >= SLOW_STALL_MS : maxStallMs >= minStallMs;
  }

  boolean isConfirmedBy(ClusterObservation peer) {
    return peer.hasFailed()
        || (matchesAvailability(peer.availability())
            && (this != SLOW || peer.stallMs() >= SLOW_PEER_STALL_MS));
  }
}
