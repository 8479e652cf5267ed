package dev.baton.jobs.state;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.baton.jobs.rule.RuleGroup;
import java.util.List;
import java.util.Map;

/**
 * One batch of the system partition. Any job node may append any record, any number of times,
 * however late.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
@JsonSubTypes({
  @JsonSubTypes.Type(value = JobRecord.Tick.class, name = "tick"),
  @JsonSubTypes.Type(value = JobRecord.RuleChanges.class, name = "rule_changes"),
  @JsonSubTypes.Type(value = JobRecord.Deliveries.class, name = "deliveries"),
  @JsonSubTypes.Type(value = JobRecord.Snapshot.class, name = "snapshot"),
  @JsonSubTypes.Type(value = JobRecord.Fragment.class, name = "fragment")
})
public sealed interface JobRecord {
  /**
   * A node's clocks and the commits of its workers.
   *
   * @param extrapolatedTimeMs a job time that the node has read, plus the monotonic time since
   */
  record Tick(long wallClockMs, long extrapolatedTimeMs, List<Commit> commits)
      implements JobRecord {}

  /** Copies of metadata entries. */
  record RuleChanges(List<RuleGroup> groups) implements JobRecord {}

  /** Removes notifications from the outbox. */
  record Deliveries(Map<String, String> notificationIdsByChannel) implements JobRecord {}

  /**
   * The encoded state after the first {@code recordCount} records, some of which may precede this
   * one by far.
   */
  record Snapshot(long recordCount, byte[] state) implements JobRecord {}

  /**
   * One of {@code count} parts of a large record's CBOR. That record takes effect with its last
   * fragment.
   */
  record Fragment(long recordId, boolean ofSnapshot, int index, int count, byte[] bytes)
      implements JobRecord {}
}
