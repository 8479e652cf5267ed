package dev.baton.controller.status;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.baton.common.Futures;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.Table;
import dev.baton.metadata.TableCache;
import dev.baton.metadata.registry.Deletion;
import dev.baton.metadata.registry.Tables;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Counts the triggers and SLOs in the metadata, from caches alone. Thread-safe. */
final class StoredRules {
  /** The part of the jobs' {@code RuleGroup} that the count needs. */
  @JsonIgnoreProperties(ignoreUnknown = true)
  record Group(int environmentId, List<Rule> rules) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  record Rule() {}

  static final Table<Group> TABLE = new Table<>("rule-groups", Group.class, 1024);

  private final TableCache<Group> groups;
  private final TableCache<Deletion> deletions;

  /** Blocks until the caches have loaded. */
  StoredRules(MetadataStore metadata) {
    groups = Futures.awaitResult(metadata.watchTable(TABLE));
    deletions = Futures.awaitResult(metadata.watchTable(Tables.DELETIONS));
  }

  /** Omits the rules of deleted environments, which only a job node removes. */
  int countRules() {
    Set<Integer> deletedIds =
        deletions.listValues().stream()
            .filter(deletion -> deletion.dataset() == null)
            .map(Deletion::environmentId)
            .collect(Collectors.toSet());
    return groups.listValues().stream()
        .filter(group -> !deletedIds.contains(group.environmentId()))
        .mapToInt(group -> group.rules().size())
        .sum();
  }
}
