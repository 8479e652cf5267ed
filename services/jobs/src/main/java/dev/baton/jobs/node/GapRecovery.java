package dev.baton.jobs.node;

import dev.baton.jobs.state.JobCodec;
import dev.baton.jobs.state.JobRecord;
import dev.baton.jobs.state.JobState;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the snapshot from which all nodes continue after an operator abandoned a part of the system
 * partition. Several nodes may do so, and the first snapshot counts. Confined to the node's loop.
 */
final class GapRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(GapRecovery.class);
  private static final long RETRY_INTERVAL_MS = 5_000;

  /** How long a node without a copy of the state waits for one that has a copy. */
  private static final long EMPTY_STATE_DELAY_MS = 15_000;

  private final JobContext context;
  private byte @Nullable [] survivingState;
  private OptionalLong nextAttemptMs = OptionalLong.empty();

  GapRecovery(JobContext context) {
    this.context = context;
  }

  /** Keeps the state of a follower that has reached a gap. */
  void saveState(StateFollower follower) {
    survivingState = JobCodec.encodeSnapshot(follower.state().toSnapshot());
  }

  void runDueSteps(StateFollower follower) {
    if (follower.isRecovered()) {
      survivingState = null;
      nextAttemptMs = OptionalLong.empty();
    }
    OptionalLong gapEnd = follower.findUnrecoveredGap();
    if (gapEnd.isEmpty()) {
      return;
    }
    long nowMs = context.loop().monotonicMs();
    if (nextAttemptMs.isEmpty()) {
      nextAttemptMs = OptionalLong.of(nowMs + (survivingState == null ? EMPTY_STATE_DELAY_MS : 0));
    }
    if (nowMs >= nextAttemptMs.orElseThrow()) {
      nextAttemptMs = OptionalLong.of(nowMs + RETRY_INTERVAL_MS);
      LOG.warn(
          "The system partition has a gap; logging {}",
          survivingState == null ? "an empty job state" : "this node's job state");
      byte[] state =
          survivingState == null
              ? JobCodec.encodeSnapshot(JobState.Snapshot.EMPTY)
              : survivingState;
      context.appendRecord(new JobRecord.Snapshot(gapEnd.orElseThrow(), state), follower);
    }
  }
}
