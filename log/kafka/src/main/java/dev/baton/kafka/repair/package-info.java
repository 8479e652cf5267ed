/**
 * Verifies and repairs the files of a broker that Baton runs. A "log" here is one directory of
 * Kafka: a partition's replica, or KRaft's metadata log.
 *
 * <p>Kafka trusts its disk. Its recovery truncates a log at the first invalid batch, and its
 * controller elects a partition's leader without comparing the replicas. So before Kafka opens a
 * log, {@link dev.baton.kafka.repair.DiskRecovery} establishes this invariant: if the node may vote
 * with that log or be elected to lead it, the log has every record that the node has acknowledged
 * and Kafka has committed. All other logs catch up through Kafka's own replication.
 */
package dev.baton.kafka.repair;
