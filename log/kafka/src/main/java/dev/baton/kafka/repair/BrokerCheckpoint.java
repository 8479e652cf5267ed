package dev.baton.kafka.repair;

import dev.baton.common.JsonFile;
import dev.baton.common.StoredFormat;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.raft.LeaderAndEpoch;

/**
 * What Kafka's directory must contain at the next start. It is stored outside that directory, and
 * may lag behind it.
 *
 * @param properties the content of Kafka's {@code meta.properties}
 * @param quorumLeaderId the leader of KRaft in {@code quorumEpoch}, or -1
 */
public record BrokerCheckpoint(
    String properties, int quorumEpoch, int quorumLeaderId, Map<String, OffsetRange> logs) {
  public static JsonFile<BrokerCheckpoint> getFile(BrokerDirectory disk) {
    return new JsonFile<>(
        disk.root().resolve("broker-checkpoint"),
        new StoredFormat("KCHK", 1),
        BrokerCheckpoint.class);
  }

  /** Returns the checkpoint that follows this one. */
  public BrokerCheckpoint withProgress(RunningBroker broker) {
    Map<String, OffsetRange> ranges = new TreeMap<>(broker.listCommittedRanges());
    // Kafka's high watermark restarts at the log's start.
    ranges.replaceAll((name, range) -> {
      long logEnd = broker.describeLog(name).map(LogState::endOffset).orElse(0L);
      return new OffsetRange(
          range.start(), Math.min(logEnd, Math.max(range.end(), getRange(name).end())));
    });
    LeaderAndEpoch leader = broker.getQuorumLeader();
    return new BrokerCheckpoint(properties, leader.epoch(), leader.leaderId().orElse(-1), ranges);
  }

  OffsetRange getRange(String name) {
    return logs.getOrDefault(name, OffsetRange.EMPTY);
  }
}
