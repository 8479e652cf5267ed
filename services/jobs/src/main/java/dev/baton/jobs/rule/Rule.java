package dev.baton.jobs.rule;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.jspecify.annotations.Nullable;

/**
 * A stored trigger or SLO.
 *
 * @param id 16 random hexadecimal digits, unique in its environment
 * @param revision the revision of its group that last changed it
 * @param priorDeletionMs the request time of the latest deletion of its dataset before its
 *     creation, or 0. Needs {@code Feature.RULE_ORDER}.
 */
public record Rule(
    String id,
    long revision,
    String dataset,
    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
        @JsonSubTypes({
          @JsonSubTypes.Type(value = TriggerSpec.class, name = "trigger"),
          @JsonSubTypes.Type(value = SloSpec.class, name = "slo")
        })
        RuleSpec spec,
    @Nullable Long priorDeletionMs) {
  public Rule(String id, long revision, String dataset, RuleSpec spec) {
    this(id, revision, dataset, spec, null);
  }
}
