package dev.baton.jobs.node;

import dev.baton.common.EventLoop;
import dev.baton.common.Feature;
import dev.baton.common.Futures;
import dev.baton.common.RepeatedStep;
import dev.baton.jobs.state.Commit;
import dev.baton.jobs.state.JobRecord;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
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

  /** The largest error of a sample. A larger step between two samples is a jump. */
  private static final long TOLERANCE_MS = 3_000;

  /** A jump ahead of the monotonic clock counts only once it has lasted this long. */
  private static final long JUMP_DELAY_MS = 3_600_000;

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
        majorityMs, Math.max(extrapolatedMs, Math.min(majorityMs, ownMs)), commits);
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
    return Futures.collectAll(calls.stream().map(call -> measureOffsetMs(call, startMs)).toList())
        .thenAcceptAsync(this::addSamples, loop);
  }

  private CompletableFuture<Optional<Long>> measureOffsetMs(
      CompletableFuture<Long> call, long startMs) {
    return call.handle((wallClockMs, failure) -> {
      long nowMs = loop.monotonicMs();
      return failure == null && nowMs - startMs < TOLERANCE_MS
          ? Optional.of(wallClockMs - nowMs)
          : Optional.empty();
    });
  }

  private void addSamples(List<Optional<Long>> controllerOffsetsMs) {
    long nowMs = loop.monotonicMs();
    Optional<Long> majorityOffsetMs =
        controllerOffsetsMs.stream()
            .flatMap(Optional::stream)
            .sorted(Comparator.reverseOrder())
            .skip(controllerOffsetsMs.size() / 2)
            .findFirst();
    majorityOffsetMs.ifPresent(offsetMs -> majorityOffsets.addSample(nowMs, offsetMs));
    if (majorityOffsetMs.isPresent() || controllerOffsetsMs.isEmpty()) {
      ownOffsets.addSample(nowMs, loop.wallClockMs() - loop.monotonicMs());
    }
  }

  /** The recent differences between a wall clock and this node's monotonic clock. */
  private static final class OffsetHistory {
    private record Sample(long timeMs, long offsetMs) {}

    private final Deque<Sample> samples = new ArrayDeque<>();

    boolean isEmpty() {
      return samples.isEmpty();
    }

    void addSample(long nowMs, long offsetMs) {
      samples.removeIf(sample -> sample.timeMs() < nowMs - JUMP_DELAY_MS);
      samples.add(new Sample(nowMs, offsetMs));
    }

    long getLatestOffsetMs() {
      return samples.getLast().offsetMs();
    }

    long getTrustedOffsetMs() {
      long minOffsetMs = samples.stream().mapToLong(Sample::offsetMs).min().orElseThrow();
      return getLatestOffsetMs() - minOffsetMs <= TOLERANCE_MS ? getLatestOffsetMs() : minOffsetMs;
    }
  }
}
