package dev.baton.jobs.api;

import dev.baton.metadata.registry.Environment;
import dev.baton.scan.Calculation;
import dev.baton.scan.Filter;
import dev.baton.scan.FilterCombination;
import java.util.List;

/** Tries a rule on an environment's recent events, which show what its fields are. Blocking. */
@FunctionalInterface
public interface RuleChecker {
  /** Throws {@code InvalidInputException} if the rule could not have a right value. */
  void checkRule(
      Environment environment,
      String dataset,
      List<Filter> filters,
      FilterCombination combination,
      List<Calculation> calculations,
      List<String> columns);
}
