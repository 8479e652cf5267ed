package dev.baton.node;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.baton.log.Checkpoint;
import dev.baton.log.Position;

/** The live state of one partition on one node. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = PartitionStatus.Writing.class, name = "writing"),
  @JsonSubTypes.Type(value = PartitionStatus.Reading.class, name = "reading")
})
public sealed interface PartitionStatus {
  int partition();

  /**
   * The node is the partition's writer.
   *
   * @param recoveryStart no present or future writer needs a record below this position
   * @param maxAckLatencyMs the longest wait of a batch in the last two seconds, unconfirmed ones
   *     included
   */
  record Writing(int partition, Checkpoint confirmed, Position recoveryStart, long maxAckLatencyMs)
      implements PartitionStatus {}

  /**
   * The node runs a replica or a job on the partition.
   *
   * @param consumer the consumer's key in the registry
   * @param stalenessMs the age of its freshness; very large until it has caught up
   */
  record Reading(int partition, String consumer, Checkpoint applied, long stalenessMs)
      implements PartitionStatus {}
}
