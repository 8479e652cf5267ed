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

  /**
   * A dataset's name may be used again. Its new rules name this deletion, or else have revisions
   * above the request's time.
   */
  public boolean coversRule(Rule rule) {
    Long priorDeletionMs = rule.priorDeletionMs();
    boolean isEarlier =
        priorDeletionMs == null
            ? rule.revision() <= requestTimeMs
            : priorDeletionMs < requestTimeMs;
    return dataset == null || (coversDataset(rule.dataset()) && isEarlier);
  }
}
