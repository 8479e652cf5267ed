package dev.baton.jobs.node;

import dev.baton.common.EventLoop;
import dev.baton.common.Feature;
import dev.baton.common.RepeatedStep;
import dev.baton.jobs.state.Commit;
import dev.baton.jobs.state.JobRecord;
import dev.baton.node.OffsetHistory;
import dev.baton.node.WallClocks;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Decides how far this node's ticks may make job time jump, which expires counts and cannot be
 * undone. A jump needs the clocks of a majority of the controllers, and also this node's or the
 * writer's. Without {@code Feature.WALL_CLOCKS} it needs the last two. Confined to the node's loop.
 */
final class JobClock {
  private static final long SAMPLE_INTERVAL_MS = 10_000;
  private static final long FIRST_SAMPLE_RETRY_MS = 500;

  private static final long MIN_REPORTED_JUMP_MS = 60_000;

  private final JobContext context;
  private final EventLoop loop;
  private final RepeatedStep sampleStep;
  private final OffsetHistory ownOffsets = new OffsetHistory();
  private final OffsetHistory majorityOffsets = new OffsetHistory();

  JobClock(JobContext context) {
    this.context = context;
    loop = context.loop();
    sampleStep = new RepeatedStep(loop, "read the controllers' clocks", this::sampleClocks);
  }

  void runDueSteps() {
    sampleStep.runIfDue(hasSample() ? SAMPLE_INTERVAL_MS : FIRST_SAMPLE_RETRY_MS);
  }

  boolean hasSample() {
    return !ownOffsets.isEmpty();
  }

  /** Needs {@link #hasSample}. */
  JobRecord.Tick createTick(StateFollower follower, List<Commit> commits) {
    long nowMs = loop.monotonicMs();
    long ownMs = nowMs + ownOffsets.getTrustedOffsetMs();
    long extrapolatedMs = follower.extrapolateTimeMs(nowMs);
    if (majorityOffsets.isEmpty()) {
      return new JobRecord.Tick(ownMs, extrapolatedMs, commits);
    }
    long majorityMs = nowMs + majorityOffsets.getTrustedOffsetMs();
    return new JobRecord.Tick(
        majorityMs, Math.max(extrapolatedMs, Math.min(majorityMs, ownMs)), commits, extrapolatedMs);
  }

  Stream<String> describeFaults(StateFollower follower) {
    if (!hasSample()) {
      return Stream.of("the rules wait for a majority of the controllers to report their clocks");
    }
    OffsetHistory offsets = majorityOffsets.isEmpty() ? ownOffsets : majorityOffsets;
    long jumpMs =
        offsets.getLatestOffsetMs()
            - Math.max(offsets.getTrustedOffsetMs(), follower.extrapolateTimeMs(0));
    return jumpMs < MIN_REPORTED_JUMP_MS
        ? Stream.empty()
        : Stream.of(
            "the wall clocks jumped %d s ahead of the rules, which follow after an hour and then expire their older counts; correct the clocks, or if they are right, restart the job nodes"
                .formatted(jumpMs / 1000));
  }

  private CompletableFuture<?> sampleClocks() {
    long startMs = loop.monotonicMs();
    List<CompletableFuture<Long>> calls =
        context.features().isEnabled(Feature.WALL_CLOCKS)
            ? context.controllerClocks().get()
            : List.of();
    return WallClocks.measureMajorityOffsetMs(calls, loop, startMs)
        .thenAcceptAsync(offsetMs -> addSamples(offsetMs, calls.isEmpty()), loop);
  }

  private void addSamples(Optional<Long> majorityOffsetMs, boolean hasOnlyOwnClock) {
    long nowMs = loop.monotonicMs();
    majorityOffsetMs.ifPresent(offsetMs -> majorityOffsets.addSample(nowMs, offsetMs));
    if (majorityOffsetMs.isPresent() || hasOnlyOwnClock) {
      ownOffsets.addSample(nowMs, loop.wallClockMs() - loop.monotonicMs());
    }
  }
}
