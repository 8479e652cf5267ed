package dev.baton.jobs.node;

import dev.baton.common.Cancellable;
import dev.baton.common.EventLoop;
import dev.baton.common.Feature;
import dev.baton.common.Futures;
import dev.baton.common.RepeatedStep;
import dev.baton.common.Versioned;
import dev.baton.jobs.rule.RuleGroup;
import dev.baton.jobs.state.JobRecord;
import dev.baton.jobs.state.JobState;
import dev.baton.jobs.state.RuleCosts;
import dev.baton.jobs.state.StateMemory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the rules of the job state follow those of the metadata. Confined to the node's loop. */
final class RuleCopier {
  private static final Logger LOG = LoggerFactory.getLogger(RuleCopier.class);
  private static final int MAX_GROUPS_PER_STEP = 500;
  private static final long MAX_RESERVED_BYTES_PER_RECORD = 8 << 20;
  private static final long RECONCILE_INTERVAL_MS = 3_000;

  private final JobContext context;
  private final StateFollower follower;
  private final Set<String> changedKeys = new LinkedHashSet<>();

  /** The environment's name for each group that waits for memory. */
  private final Map<String, String> refusedNamesByKey = new TreeMap<>();

  private final Cancellable subscription;
  private final RepeatedStep copyStep;
  private final RepeatedStep reconcileStep;

  RuleCopier(JobContext context, StateFollower follower) {
    this.context = context;
    this.follower = follower;
    EventLoop loop = context.loop();
    copyStep = new RepeatedStep(loop, "log changed rules", this::copyRules);
    reconcileStep =
        new RepeatedStep(loop, "reconcile rules with the metadata", this::reconcileRules);
    subscription =
        context.ruleGroups().addListener(key -> loop.execute(() -> changedKeys.add(key)));
  }

  void runDueSteps() {
    reconcileStep.runIfDue(RECONCILE_INTERVAL_MS);
    copyStep.runIfDue(0);
  }

  Stream<String> describeFaults() {
    return refusedNamesByKey.values().stream()
        .distinct()
        .map(name ->
            "new rules of environment \""
                + name
                + "\" wait for memory; raise heap_mb of the job nodes, or delete rules");
  }

  void close() {
    subscription.cancel();
  }

  private CompletableFuture<?> copyRules() {
    if (!follower.state().isUpgraded() && context.features().isEnabled(Feature.DISTRIBUTED_RULES)) {
      return context.appendRecord(new JobRecord.Upgrade(JobState.VERSION), follower);
    }
    List<RuleGroup> groups = changedKeys.isEmpty() ? List.of() : selectGroups();
    return groups.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : context.appendRecord(new JobRecord.RuleChanges(groups), follower);
  }

  /**
   * Returns the changed groups whose memory can be reserved. An environment may hold four times
   * what stays free, so a small one is admitted after large ones are refused.
   */
  private List<RuleGroup> selectGroups() {
    StateMemory memory = follower.state().getMemory();
    long freeBytes = context.limits().stateBytes() / 2 - memory.sumReservedBytes();
    long recordBytes = 0;
    Map<Integer, Long> bytesByEnvironmentId = new HashMap<>();
    List<RuleGroup> groups = new ArrayList<>();
    Iterator<String> keys = changedKeys.iterator();
    while (keys.hasNext()
        && groups.size() < MAX_GROUPS_PER_STEP
        && recordBytes < MAX_RESERVED_BYTES_PER_RECORD) {
      String key = keys.next();
      refusedNamesByKey.remove(key);
      RuleGroup group = context.ruleGroups().getValue(key).orElse(null);
      if (group == null || follower.state().hasRevision(group)) {
        keys.remove();
        continue;
      }
      long groupBytes = group.rules().stream().mapToLong(RuleCosts::estimateReservedBytes).sum();
      long growthBytes = groupBytes - memory.getReservedBytes(group.environmentId(), group.index());
      long environmentBytes =
          growthBytes
              + bytesByEnvironmentId.computeIfAbsent(
                  group.environmentId(), memory::getReservedBytes);
      if (growthBytes > 0 && environmentBytes > 4 * (freeBytes - growthBytes)) {
        refusedNamesByKey.put(key, group.environmentName());
        keys.remove();
      } else {
        groups.add(group);
        bytesByEnvironmentId.put(group.environmentId(), environmentBytes);
        freeBytes -= growthBytes;
        recordBytes += groupBytes;
      }
    }
    return groups;
  }

  /** Retries the refused groups, and checks those that are newer in the state than in the cache. */
  private CompletableFuture<?> reconcileRules() {
    changedKeys.addAll(refusedNamesByKey.keySet());
    return Futures.collectAll(
        follower
            .state()
            .streamGroups()
            .filter(logged ->
                context.ruleGroups().getValue(logged.key()).map(RuleGroup::revision).orElse(0L)
                    < logged.revision())
            .limit(MAX_GROUPS_PER_STEP)
            .map(this::supersedeLostRevision)
            .toList());
  }

  /**
   * A linearizable read can be older than {@code logged} only after a restore of the metadata. The
   * restored rules are what users see, so they get a revision that replaces the logged ones.
   */
  private CompletableFuture<Long> supersedeLostRevision(RuleGroup logged) {
    return context
        .metadata()
        .readEntry(RuleGroup.TABLE, logged.key())
        .thenCompose(entry -> {
          Versioned<RuleGroup> stored =
              entry.orElse(new Versioned<>(logged.withRules(0, List.of()), Versioned.ABSENT));
          RuleGroup group = stored.value();
          if (group.revision() >= logged.revision()) {
            return CompletableFuture.completedFuture(stored.version());
          }
          LOG.warn(
              "Reverting rule group {} from revision {} to the restored revision {}",
              logged.key(),
              logged.revision(),
              group.revision());
          long revision =
              RuleGroup.computeNextRevision(logged.revision(), context.loop().wallClockMs());
          return context
              .metadata()
              .commit(
                  List.of(
                      RuleGroup.TABLE.put(
                          logged.key(),
                          group.withRules(revision, group.rules()),
                          stored.version())));
        });
  }
}
