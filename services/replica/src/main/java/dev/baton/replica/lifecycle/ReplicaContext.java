package dev.baton.replica.lifecycle;

import dev.baton.common.EventLoop;
import dev.baton.log.PartitionedLog;
import dev.baton.replica.ReplicaSettings;

/** What the replicas of one node share. */
record ReplicaContext(
    ReplicaRuntime runtime,
    ReplicaSettings settings,
    PartitionedLog log,
    ReadBudget budget,
    FlushScheduler flushes,
    OpenSnapshots snapshots,
    ProgressPublisher publisher,
    GapPublisher gapPublisher,
    Peers peers,
    RecordedDecisions decisions,
    RetentionClock clock,
    CopyAdmission admission,
    ReplicaMetrics metrics) {
  EventLoop loop() {
    return runtime.loop();
  }
}
