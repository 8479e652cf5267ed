package dev.baton.verify.probe;

import dev.baton.verify.api.NodePool;
import dev.baton.verify.check.TimeBounds;
import dev.baton.verify.check.Violations;
import java.util.List;

/** What the probes of one run share. */
public record ProbeContext(
    NodePool queryNodes,
    TimeBounds bounds,
    Violations violations,
    LatencyTracker acks,
    LatencyTracker freshness,
    LatencyTracker jobLag) {
  public static ProbeContext create(NodePool queryNodes, ProbeListener listener) {
    return new ProbeContext(
        queryNodes,
        new TimeBounds(),
        new Violations(),
        new LatencyTracker(ProbeListener.Measure.ACK, listener),
        new LatencyTracker(ProbeListener.Measure.FRESHNESS, listener),
        new LatencyTracker(ProbeListener.Measure.JOB_LAG, listener));
  }

  public List<LatencyTracker> getTrackers() {
    return List.of(acks, freshness, jobLag);
  }
}
