package dev.baton.kafka.repair;

import java.util.Map;
import java.util.Optional;
import org.apache.kafka.raft.LeaderAndEpoch;

/** What Kafka in this process knows of its logs, by name. Thread-safe and non-blocking. */
public interface RunningBroker {
  /** Returns nothing if Kafka has not opened the log. */
  Optional<LogState> describeLog(String name);

  /** Returns the offsets of each open log that Kafka knows to be committed. */
  Map<String, OffsetRange> listCommittedRanges();

  /** Returns the partitions of which this node is a replica. */
  Map<String, LogReplicas> listPartitions();

  /** Returns whether the broker is in the in-sync set of each of its partitions. */
  boolean isInSync();

  LeaderAndEpoch getQuorumLeader();
}
