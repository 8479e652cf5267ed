package dev.baton.jobs.node;

import static java.util.Objects.requireNonNull;

import dev.baton.common.EventLoop;
import dev.baton.common.Futures;
import dev.baton.common.RepeatedStep;
import dev.baton.jobs.state.Commit;
import dev.baton.jobs.state.CountedPrefix;
import dev.baton.jobs.state.JobRecord;
import dev.baton.jobs.worker.DeltaAccumulator;
import dev.baton.jobs.worker.PartitionWorker;
import dev.baton.jobs.worker.ResultBudget;
import dev.baton.metadata.registry.ConsumerProgress;
import dev.baton.scan.RowSelection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Runs a worker for each data partition that this node owns, and logs all their commits in one
 * record. Confined to the node's loop.
 */
final class WorkerPool {
  private static final long COMMIT_INTERVAL_MS = 500;

  private final JobContext context;
  private final StateFollower follower;
  private final ConsumerProgress registered;
  private final Consumer<Throwable> onReadFailure;
  private final SortedMap<Integer, PartitionWorker> workers = new TreeMap<>();
  private final List<RowSelection> rowsByLoop;
  private final ResultBudget budget = new ResultBudget();
  private final RepeatedStep commitStep;
  private int startedWorkerCount;

  WorkerPool(
      JobContext context,
      StateFollower follower,
      ConsumerProgress registered,
      Consumer<Throwable> onReadFailure) {
    this.context = context;
    this.follower = follower;
    this.registered = registered;
    this.onReadFailure = onReadFailure;
    rowsByLoop = context.workerLoops().stream().map(_ -> new RowSelection()).toList();
    commitStep = new RepeatedStep(context.loop(), "log the workers' commits", this::appendCommits);
  }

  void runDueSteps() {
    commitStep.runIfDue(COMMIT_INTERVAL_MS);
  }

  List<PartitionWorker> listWorkers() {
    return List.copyOf(workers.values());
  }

  void close() {
    workers.values().forEach(PartitionWorker::close);
  }

  private CompletableFuture<?> appendCommits() {
    assignWorkers();
    if (workers.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    List<CompletableFuture<Optional<Commit>>> commits =
        workers.values().stream()
            .map(worker ->
                worker.prepareCommit(
                    getCountedPrefix(worker.partition()),
                    follower.findHorizonBefore(worker.freshAsOfMs())))
            .toList();
    EventLoop loop = context.loop();
    return Futures.collectAll(commits)
        .thenComposeAsync(
            prepared ->
                context.appendRecord(
                    new JobRecord.Tick(
                        loop.wallClockMs(),
                        follower.extrapolateTimeMs(loop.monotonicMs()),
                        prepared.stream().flatMap(Optional::stream).toList()),
                    follower),
            loop);
  }

  private void assignWorkers() {
    for (int partition = 0; partition < context.settings().partitionCount(); partition++) {
      if (context.isOwner(partition)) {
        workers.computeIfAbsent(partition, this::createWorker);
      } else {
        Optional.ofNullable(workers.remove(partition)).ifPresent(PartitionWorker::close);
      }
    }
  }

  private PartitionWorker createWorker(int partition) {
    int loopIndex = startedWorkerCount++ % context.workerLoops().size();
    return new PartitionWorker(
        partition,
        context.workerLoops().get(loopIndex),
        context.log(),
        new DeltaAccumulator(follower.state().plans(), rowsByLoop.get(loopIndex), budget),
        new SplittableRandom(context.random().nextLong()),
        onReadFailure);
  }

  private CountedPrefix getCountedPrefix(int partition) {
    return Objects.requireNonNullElseGet(
        follower.state().prefixes().get(partition),
        () ->
            CountedPrefix.createEmpty(
                requireNonNull(registered.partitions().get(partition)).checkpoint()));
  }
}
