package dev.baton.jobs.rule;

import dev.baton.common.Cancellable;
import dev.baton.common.Service;
import dev.baton.metadata.TableCache;
import dev.baton.metadata.registry.Deletion;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** The cached tombstones, by environment. Thread-safe. */
public final class DeletionIndex implements Service {
  private final Map<Integer, Map<String, RuleDeletion>> deletionsByEnvironmentId =
      new ConcurrentHashMap<>();
  private final Cancellable subscription;

  /** {@code onDeletion} gets each present and later deletion, and must not block. */
  public DeletionIndex(TableCache<Deletion> tombstones, Consumer<RuleDeletion> onDeletion) {
    subscription =
        tombstones.addListener(key ->
            tombstones
                .getValue(key)
                .ifPresent(tombstone -> {
                  RuleDeletion deletion =
                      new RuleDeletion(
                          tombstone.environmentId(),
                          tombstone.dataset(),
                          tombstone.requestTimeMs());
                  onDeletion.accept(deletion);
                  deletionsByEnvironmentId
                      .computeIfAbsent(deletion.environmentId(), _ -> new ConcurrentHashMap<>(1))
                      .put(key, deletion);
                }));
  }

  public Collection<RuleDeletion> listDeletions(int environmentId) {
    return deletionsByEnvironmentId.getOrDefault(environmentId, Map.of()).values();
  }

  public boolean isEnvironmentDeleted(int environmentId) {
    return listDeletions(environmentId).stream().anyMatch(deletion -> deletion.dataset() == null);
  }

  public List<Rule> listRetainedRules(RuleGroup group) {
    Collection<RuleDeletion> deletions = listDeletions(group.environmentId());
    return group.rules().stream()
        .filter(rule -> deletions.stream().noneMatch(deletion -> deletion.coversRule(rule)))
        .toList();
  }

  @Override
  public void close() {
    subscription.cancel();
  }
}
