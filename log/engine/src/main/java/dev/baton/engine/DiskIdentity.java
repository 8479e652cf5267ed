package dev.baton.engine;

/** The log server that a data directory belongs to. */
record DiskIdentity(String clusterId, String logCluster, String engine, String node) {
  @Override
  public String toString() {
    return "%s of the %s log cluster \"%s\" in cluster %s"
        .formatted(node, engine, logCluster, clusterId);
  }
}
