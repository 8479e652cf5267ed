package dev.baton.controller.zookeeper;

/**
 * How far one ZooKeeper server's disk has advanced, in ZooKeeper's own epochs and transaction IDs.
 */
public record MemberHistory(long acceptedEpoch, long currentEpoch, long lastZxid) {
  boolean isBehind(MemberHistory other) {
    return currentEpoch != other.currentEpoch
        ? currentEpoch < other.currentEpoch
        : lastZxid < other.lastZxid;
  }
}
