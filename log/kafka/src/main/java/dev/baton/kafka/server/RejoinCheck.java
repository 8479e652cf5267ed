package dev.baton.kafka.server;

import static dev.baton.kafka.client.KafkaCalls.awaitReply;

import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartitionInfo;

/**
 * Asks the other brokers, through Kafka's own protocol, whether they can do without a node's disk.
 */
final class RejoinCheck {
  private RejoinCheck() {}

  /**
   * Returns whether two other controllers have all of Kafka's metadata, and two other replicas of
   * each of the node's partitions are in sync. Blocks.
   */
  static boolean isRedundant(Admin admin, int nodeId) {
    try {
      QuorumInfo quorum = awaitReply(admin.describeMetadataQuorum().quorumInfo());
      return quorum.voters().stream()
                  .filter(voter ->
                      voter.replicaId() != nodeId && voter.logEndOffset() >= quorum.highWatermark())
                  .count()
              >= 2
          && awaitReply(
                  admin.describeTopics(awaitReply(admin.listTopics().names())).allTopicNames())
              .values()
              .stream()
              .flatMap(topic -> topic.partitions().stream())
              .noneMatch(partition -> dependsOnBroker(partition, nodeId));
    } catch (KafkaException _) {
      return false;
    }
  }

  /** With two replicas in sync, Kafka forgets all other candidates for leadership. */
  private static boolean dependsOnBroker(TopicPartitionInfo partition, int nodeId) {
    return partition.replicas().stream().anyMatch(broker -> broker.id() == nodeId)
        && (partition.isr().size() < 2
            || partition.isr().stream().anyMatch(broker -> broker.id() == nodeId));
  }
}
