package dev.baton.kafka.server;

import static dev.baton.kafka.client.KafkaCalls.awaitReply;

import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartitionInfo;

/**
 * Decides when a node with an empty or old disk may start. Kafka would elect it as the last known
 * leader of a partition that has no other candidate, even with unclean election off, and would
 * count its vote in the controller quorum. Both lose confirmed data.
 */
final class RejoinCheck {
  private RejoinCheck() {}

  /** Asks the other nodes, and returns why node {@code nodeId} must not start yet. Blocks. */
  static Optional<String> findFailedPrecondition(Admin admin, int nodeId) {
    try {
      QuorumInfo quorum = awaitReply(admin.describeMetadataQuorum().quorumInfo());
      if (quorum.voters().stream()
              .filter(voter ->
                  voter.replicaId() != nodeId && voter.logEndOffset() >= quorum.highWatermark())
              .count()
          < 2) {
        return Optional.of("two other controllers must have all of Kafka's metadata");
      }
      for (TopicDescription topic :
          awaitReply(admin.describeTopics(awaitReply(admin.listTopics().names())).allTopicNames())
              .values()) {
        for (TopicPartitionInfo partition : topic.partitions()) {
          if (dependsOnBroker(partition, nodeId)) {
            return Optional.of(
                "partition %d of topic %s needs two other replicas in sync"
                    .formatted(partition.partition(), topic.name()));
          }
        }
      }
      return Optional.empty();
    } catch (KafkaException e) {
      return Optional.of("the other log servers must be running (" + e.getMessage() + ")");
    }
  }

  /** With two replicas in sync, Kafka forgets all other candidates for leadership. */
  private static boolean dependsOnBroker(TopicPartitionInfo partition, int nodeId) {
    return partition.replicas().stream().anyMatch(broker -> broker.id() == nodeId)
        && (partition.isr().size() < 2
            || partition.isr().stream().anyMatch(broker -> broker.id() == nodeId));
  }
}
