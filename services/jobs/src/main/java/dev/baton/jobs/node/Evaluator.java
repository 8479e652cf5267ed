package dev.baton.jobs.node;

import dev.baton.common.Cancellable;
import dev.baton.common.EventLoop;
import dev.baton.common.RepeatedStep;
import dev.baton.jobs.delivery.Dispatcher;
import dev.baton.jobs.rule.RuleGroup;
import dev.baton.jobs.state.JobCodec;
import dev.baton.jobs.state.JobRecord;
import dev.baton.metadata.registry.PartitionProgress;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The duties of the node that owns the system partition: it copies changed rules into the log,
 * sends notifications, logs snapshots and publishes progress. Each is safe when several nodes do
 * it. Confined to the node's loop.
 */
final class Evaluator {
  private static final long SNAPSHOT_INTERVAL_MS = 30_000;
  private static final long PUBLISH_INTERVAL_MS = 5_000;

  /** Applies after a change of epoch, for which a switch and a retirement wait. */
  private static final long URGENT_INTERVAL_MS = 1_000;

  private static final long MAX_DISPATCH_STALENESS_MS = 4_000;
  private static final int MAX_GROUPS_PER_RECORD = 500;

  private final JobContext context;
  private final StateFollower follower;
  private final JobRegistrations registrations;
  private final Dispatcher dispatcher;
  private final Set<String> changedGroupKeys = new LinkedHashSet<>();
  private final Cancellable subscription;
  private final RepeatedStep copyStep;
  private final RepeatedStep dispatchStep;
  private final RepeatedStep snapshotStep;
  private final RepeatedStep publishStep;
  private PartitionProgress snapshotProgress;
  private Map<Integer, PartitionProgress> publishedProgress = Map.of();

  Evaluator(JobContext context, StateFollower follower, JobRegistrations registrations) {
    this.context = context;
    this.follower = follower;
    this.registrations = registrations;
    snapshotProgress = follower.progress();
    EventLoop loop = context.loop();
    dispatcher = new Dispatcher(loop, context.sender(), context.meters());
    copyStep = new RepeatedStep(loop, "log changed rules", this::copyRules);
    dispatchStep =
        new RepeatedStep(loop, "log delivered notifications", this::dispatchNotifications);
    snapshotStep = new RepeatedStep(loop, "log a snapshot of the job state", this::appendSnapshot);
    publishStep = new RepeatedStep(loop, "publish the jobs' progress", this::publishProgress);
    subscription =
        context.ruleGroups().addListener(key -> loop.execute(() -> changedGroupKeys.add(key)));
  }

  void runDueSteps() {
    if (!context.isOwner(context.systemPartition())) {
      return;
    }
    copyStep.runIfDue(0);
    // A node that was paused or cut off must not repeat what its successor has since resolved.
    if (context.loop().monotonicMs() - follower.freshAsOfMs() <= MAX_DISPATCH_STALENESS_MS) {
      dispatchStep.runIfDue(0);
    }
    boolean needsOldSegment = getEpoch(snapshotProgress) < getEpoch(follower.progress());
    if (!follower.hasPartialRecord()) {
      snapshotStep.runIfDue(needsOldSegment ? URGENT_INTERVAL_MS : SNAPSHOT_INTERVAL_MS);
    }
    publishStep.runIfDue(hasUnpublishedEpoch() ? URGENT_INTERVAL_MS : PUBLISH_INTERVAL_MS);
  }

  void close() {
    subscription.cancel();
  }

  private CompletableFuture<?> copyRules() {
    List<RuleGroup> groups = new ArrayList<>();
    for (Iterator<String> keys = changedGroupKeys.iterator();
        keys.hasNext() && groups.size() < MAX_GROUPS_PER_RECORD; ) {
      context
          .ruleGroups()
          .getValue(keys.next())
          .filter(group -> !follower.state().hasRevision(group))
          .ifPresentOrElse(groups::add, keys::remove);
    }
    return groups.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : context.appendRecord(new JobRecord.RuleChanges(groups), follower);
  }

  private CompletableFuture<?> dispatchNotifications() {
    return dispatcher
        .dispatchNotifications(follower.state())
        .map(record -> context.appendRecord(record, follower))
        .orElse(CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<?> appendSnapshot() {
    PartitionProgress progress = follower.progress();
    byte[] state = JobCodec.encodeSnapshot(follower.state().toSnapshot());
    context.meters().summary("baton.jobs.snapshot.bytes").record(state.length);
    return context
        .appendRecord(new JobRecord.Snapshot(progress.checkpoint().sequence(), state), follower)
        .thenRunAsync(() -> snapshotProgress = progress, context.loop());
  }

  private boolean hasUnpublishedEpoch() {
    return collectProgress().entrySet().stream()
        .anyMatch(entry -> {
          PartitionProgress published = publishedProgress.get(entry.getKey());
          return published == null || getEpoch(published) < getEpoch(entry.getValue());
        });
  }

  private static int getEpoch(PartitionProgress progress) {
    return progress.checkpoint().position().epoch();
  }

  private Map<Integer, PartitionProgress> collectProgress() {
    Map<Integer, PartitionProgress> progress = new TreeMap<>();
    follower
        .state()
        .prefixes()
        .forEach((partition, prefix) -> progress.put(partition, prefix.progress()));
    progress.put(context.systemPartition(), snapshotProgress);
    return progress;
  }

  private CompletableFuture<?> publishProgress() {
    Map<Integer, PartitionProgress> progress = collectProgress();
    return progress.equals(publishedProgress)
        ? CompletableFuture.completedFuture(null)
        : registrations
            .publishProgress(progress)
            .thenRunAsync(() -> publishedProgress = progress, context.loop());
  }
}
