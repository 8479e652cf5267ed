package dev.baton.jobs.rule;

import dev.baton.metadata.Table;
import java.util.List;

/**
 * One metadata entry: those rules of an environment whose IDs select {@code index}. A fixed number
 * of groups lets any node list an environment's rules without a cache, and spreads concurrent
 * writes.
 *
 * @param partitions the environment's partitions
 * @param revision rises with each change. A group is never deleted, so of two copies the one with
 *     the higher revision is right.
 */
public record RuleGroup(
    int environmentId,
    String environmentName,
    List<Integer> partitions,
    int index,
    long revision,
    List<Rule> rules) {
  /** By {@code ENVIRONMENT_ID-INDEX}. */
  public static final Table<RuleGroup> TABLE = new Table<>("rule-groups", RuleGroup.class, 1024);
}
