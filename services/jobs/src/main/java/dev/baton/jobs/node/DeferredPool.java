package dev.baton.jobs.node;

import static java.util.Objects.requireNonNull;

import dev.baton.common.EventLoop;
import dev.baton.jobs.state.DeferredRange;
import dev.baton.jobs.worker.DeferredWorker;
import dev.baton.jobs.worker.DeltaAccumulator;
import dev.baton.jobs.worker.ResultBudget;
import dev.baton.scan.RowSelection;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Counts the deferred ranges of this node's partitions. Environments take turns, and none gets more
 * than half of the loops. Confined to the node's loop.
 */
final class DeferredPool {
  private static final long RETRY_DELAY_MS = 1_000;
  private static final long MAX_NORMAL_LAG_MS = 10_000;

  private final JobContext context;
  private final StateFollower follower;
  private final Deque<EventLoop> idleLoops;
  private final Set<DeferredRange.Key> busyKeys = new HashSet<>();
  private final Map<DeferredRange.Key, String> failures = new HashMap<>();

  /** The environments that have ranges, the least recently served first. */
  private final Set<Integer> environmentIds = new LinkedHashSet<>();

  DeferredPool(JobContext context, StateFollower follower) {
    this.context = context;
    this.follower = follower;
    idleLoops = new ArrayDeque<>(context.deferredLoops());
  }

  void runDueSteps() {
    Map<Integer, List<DeferredRange>> rangesByEnvironmentId =
        streamOwnRanges().collect(Collectors.groupingBy(range -> range.key().environmentId()));
    environmentIds.retainAll(rangesByEnvironmentId.keySet());
    environmentIds.addAll(rangesByEnvironmentId.keySet());
    failures.keySet().removeIf(key -> !environmentIds.contains(key.environmentId()));
    for (int id : List.copyOf(environmentIds)) {
      if (!idleLoops.isEmpty()
          && 2 * busyKeys.stream().filter(key -> key.environmentId() == id).count()
              < Math.max(1, context.deferredLoops().size() - 1)) {
        requireNonNull(rangesByEnvironmentId.get(id)).stream()
            .filter(range -> !busyKeys.contains(range.key()))
            .min(Comparator.comparingLong(range -> range.horizon().timeMs()))
            .ifPresent(range -> startWorker(range.key()));
      }
    }
  }

  /** Returns the age of the oldest deferred event. */
  long getLagMs() {
    return streamOwnRanges().mapToLong(this::getLagMs).max().orElse(0);
  }

  Stream<String> describeFaults() {
    return streamOwnRanges()
        .filter(range -> getLagMs(range) > MAX_NORMAL_LAG_MS)
        .map(range ->
            "the rules of environment \"%s\" are %d s behind on partition %d, whose log is retained for them: %s"
                .formatted(
                    follower.state().rules().getEnvironmentName(range.key().environmentId()),
                    getLagMs(range) / 1000,
                    range.key().partition(),
                    failures.getOrDefault(range.key(), "they cost too much for its traffic")));
  }

  private long getLagMs(DeferredRange range) {
    return follower.state().getHorizon().timeMs() - range.horizon().timeMs();
  }

  private Stream<DeferredRange> streamOwnRanges() {
    return follower.state().progress().listOldestRanges().stream()
        .filter(range -> context.isOwner(range.key().partition()));
  }

  private void startWorker(DeferredRange.Key key) {
    EventLoop workerLoop = idleLoops.removeFirst();
    busyKeys.add(key);
    environmentIds.remove(key.environmentId());
    environmentIds.add(key.environmentId());
    DeltaAccumulator accumulator =
        new DeltaAccumulator(
            follower.state().rules().plans(),
            new RowSelection(),
            new ResultBudget(context.limits().resultBytes()),
            (_, _) -> {});
    EventLoop loop = context.loop();
    loop.onCompletion(
        DeferredWorker.countRanges(
                workerLoop,
                context.log(),
                List.copyOf(follower.state().progress().getRanges(key)),
                accumulator)
            .thenComposeAsync(commit -> context.appendRecord(commit, follower), loop),
        _ -> {
          idleLoops.add(workerLoop);
          failures.remove(key);
          busyKeys.remove(key);
        },
        failure -> {
          idleLoops.add(workerLoop);
          failures.put(key, failure.toString());
          loop.schedule(RETRY_DELAY_MS, () -> busyKeys.remove(key));
        });
  }
}
