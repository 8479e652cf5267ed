package dev.baton.replica.lifecycle;

import dev.baton.common.EventLoop;
import dev.baton.log.PartitionedLog;

/** What the replicas of one node share. */
record ReplicaContext(
    ReplicaRuntime runtime,
    PartitionedLog log,
    ReadBudget budget,
    OpenSnapshots snapshots,
    ProgressPublisher publisher,
    Peers peers,
    ReplicaMetrics metrics) {
  EventLoop loop() {
    return runtime.loop();
  }
}
