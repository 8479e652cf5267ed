package dev.baton.jobs.rule;

import dev.baton.scan.DatasetFilter;
import org.jspecify.annotations.Nullable;

/**
 * What the deletion of an environment or a dataset means for rules.
 *
 * @param dataset folded; null for the whole environment
 */
public record RuleDeletion(int environmentId, @Nullable String dataset, long requestTimeMs) {
  public boolean coversDataset(String name) {
    return dataset == null || dataset.equals(DatasetFilter.foldName(name));
  }

  /** A dataset's name may be used again. Its new rules have revisions above the request's time. */
  public boolean coversRule(Rule rule) {
    return dataset == null || (coversDataset(rule.dataset()) && rule.revision() <= requestTimeMs);
  }
}
