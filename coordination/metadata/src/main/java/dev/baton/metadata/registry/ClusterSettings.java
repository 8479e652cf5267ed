package dev.baton.metadata.registry;

/**
 * What is fixed when a cluster is created. Data partitions are numbered from 0, and the system
 * partitions, which hold the jobs' state, follow them.
 *
 * @param clusterId random; tells this cluster's stored data from another's
 * @param initialLogCluster where epoch 1 of every partition is created
 */
public record ClusterSettings(
    String clusterId, int partitionCount, int systemPartitionCount, String initialLogCluster) {
  public int totalPartitionCount() {
    return partitionCount + systemPartitionCount;
  }
}
