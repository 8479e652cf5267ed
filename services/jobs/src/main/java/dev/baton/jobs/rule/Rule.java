package dev.baton.jobs.rule;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/**
 * A stored trigger or SLO.
 *
 * @param id 16 random hexadecimal digits, unique in its environment
 * @param revision the revision of its group that last changed it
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
        RuleSpec spec) {}
