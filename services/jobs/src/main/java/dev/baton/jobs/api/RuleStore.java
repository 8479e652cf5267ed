package dev.baton.jobs.api;

import static java.util.Objects.requireNonNull;

import dev.baton.common.ConflictException;
import dev.baton.common.Futures;
import dev.baton.common.InvalidInputException;
import dev.baton.common.Json;
import dev.baton.common.Versioned;
import dev.baton.jobs.rule.DeletionIndex;
import dev.baton.jobs.rule.Rule;
import dev.baton.jobs.rule.RuleDeletion;
import dev.baton.jobs.rule.RuleGroup;
import dev.baton.jobs.rule.RuleSpec;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.registry.Environment;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads and changes the rules in the metadata store, linearizably. Thread-safe and blocking. */
final class RuleStore {

  private static final int MAX_RULE_BYTES = 32 << 10;

  private static final Pattern ID_FORMAT = Pattern.compile("[0-9a-f]{16}");

  private final MetadataStore metadata;
  private final DeletionIndex deletions;
  private final SecureRandom random = new SecureRandom();

  RuleStore(MetadataStore metadata, DeletionIndex deletions) {
    this.deletions = deletions;
    this.metadata = metadata;
  }

  Rule createRule(Environment environment, String dataset, RuleSpec spec) {
    long firstId = random.nextLong();
    Rule first =
        new Rule(
            HexFormat.of().toHexDigits(firstId),
            computeNextRevision(environment, 0),
            dataset,
            spec);
    if (tryCreateGroup(environment, first)) {
      return first;
    }
    // Consecutive IDs select every group once.
    for (int attempt = 1; ; attempt++) {
      String id = HexFormat.of().toHexDigits(firstId + attempt);
      try {
        return requireNonNull(
            updateRule(environment, id, (_, revision) -> new Rule(id, revision, dataset, spec)));
      } catch (GroupFullException e) {
        if (attempt == RuleGroup.GROUP_COUNT) {
          throw e;
        }
      }
    }
  }

  Rule replaceRule(Environment environment, String id, RuleSpec spec) {
    return requireNonNull(
        updateRule(
            environment,
            id,
            (current, revision) ->
                new Rule(
                    id,
                    revision,
                    current
                        .orElseThrow(() -> new ConflictException("rule " + id + " was deleted"))
                        .dataset(),
                    spec)));
  }

  void deleteRule(Environment environment, String id) {
    updateRule(environment, id, (_, _) -> null);
  }

  Optional<Rule> findRule(Environment environment, String id) {
    return ID_FORMAT.matcher(id).matches()
        ? selectRule(readGroups(environment, IntStream.of(getGroupIndex(id))), id)
        : Optional.empty();
  }

  List<Rule> listRules(Environment environment) {
    return readGroups(environment, IntStream.range(0, RuleGroup.GROUP_COUNT));
  }

  private interface RuleUpdate {
    /** Returns the rule that replaces {@code current}, or null to delete it. */
    @Nullable Rule apply(Optional<Rule> current, long revision);
  }

  private static final class GroupFullException extends InvalidInputException {
    GroupFullException(Environment environment, RuleLimit limit) {
      super(
          "the rules of environment \"%s\" have reached the limit of %s; delete or simplify some"
              .formatted(environment.name(), limit.description()));
    }
  }

  /**
   * Most groups do not exist yet. Creating one takes one write, where reading it first would take
   * two.
   */
  private boolean tryCreateGroup(Environment environment, Rule rule) {
    checkLimits(environment, rule, List.of(), List.of(rule));
    int index = getGroupIndex(rule.id());
    try {
      Futures.awaitResult(
          metadata.commit(
              List.of(
                  RuleGroup.TABLE.put(
                      formatKey(environment, index),
                      createGroup(environment, index, rule.revision(), List.of(rule)),
                      Versioned.ABSENT))));
      return true;
    } catch (ConflictException _) {
      return false;
    }
  }

  private static RuleGroup createGroup(
      Environment environment, int index, long revision, List<Rule> rules) {
    return new RuleGroup(
        environment.id(), environment.name(), environment.partitions(), index, revision, rules);
  }

  private @Nullable Rule updateRule(Environment environment, String id, RuleUpdate update) {
    int index = getGroupIndex(id);
    Versioned<RuleGroup> stored =
        Futures.awaitResult(
            metadata.updateEntry(
                RuleGroup.TABLE,
                formatKey(environment, index),
                group -> {
                  long revision =
                      computeNextRevision(environment, group.map(RuleGroup::revision).orElse(0L));
                  List<Rule> previous = group.map(RuleGroup::rules).orElse(List.of());
                  List<Rule> rules = new ArrayList<>(previous);
                  Rule replacement = update.apply(selectRule(rules, id), revision);
                  rules.removeIf(rule -> rule.id().equals(id));
                  if (replacement != null) {
                    rules.add(replacement);
                    checkLimits(environment, replacement, previous, rules);
                  }
                  return createGroup(environment, index, revision, rules);
                }));
    return selectRule(stored.value().rules(), id).orElse(null);
  }

  /** The result exceeds the time of each deletion, even if this node's clock is behind. */
  private long computeNextRevision(Environment environment, long previous) {
    long lowerBound =
        deletions.listDeletions(environment.id()).stream()
            .mapToLong(RuleDeletion::requestTimeMs)
            .reduce(previous, Math::max);
    return RuleGroup.computeNextRevision(lowerBound, System.currentTimeMillis());
  }

  private static void checkLimits(
      Environment environment, Rule rule, List<Rule> previous, List<Rule> next) {
    int byteCount = Json.toBytes(rule).length;
    if (byteCount > MAX_RULE_BYTES) {
      throw new InvalidInputException(
          "the rule has %d bytes; the limit is %d".formatted(byteCount, MAX_RULE_BYTES));
    }
    Optional<RuleLimit> exceeded = RuleLimit.findExceeded(previous, next);
    if (exceeded.isPresent()) {
      throw new GroupFullException(environment, exceeded.get());
    }
  }

  private List<Rule> readGroups(Environment environment, IntStream indexes) {
    return Futures.awaitResult(
            metadata.readEntries(
                RuleGroup.TABLE, indexes.mapToObj(index -> formatKey(environment, index)).toList()))
        .stream()
        .flatMap(Optional::stream)
        .flatMap(group -> deletions.listRetainedRules(group.value()).stream())
        .toList();
  }

  private static Optional<Rule> selectRule(List<Rule> rules, String id) {
    return rules.stream().filter(rule -> rule.id().equals(id)).findFirst();
  }

  private static int getGroupIndex(String id) {
    return Math.floorMod(HexFormat.fromHexDigitsToLong(id), RuleGroup.GROUP_COUNT);
  }

  private static String formatKey(Environment environment, int index) {
    return RuleGroup.formatKey(environment.id(), index);
  }
}
