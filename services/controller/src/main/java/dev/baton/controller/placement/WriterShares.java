package dev.baton.controller.placement;

import dev.baton.common.Medians;
import dev.baton.controller.cluster.NodeObservation;
import dev.baton.node.Headroom;
import dev.baton.node.HeadroomHistory;
import dev.baton.node.NodeStatus;
import dev.baton.node.RecoveryBudget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Lowers the capacity of an ingest node step by step while it is much busier or slower than the
 * others, and restores it slowly. Writers thus leave a weak machine or link and stay away, also if
 * no peer has the headroom for its clients. Not thread-safe.
 */
final class WriterShares {
  private static final int FULL_PERCENT = 100;
  private static final int MIN_PERCENT = 10;
  private static final int STEP_PERCENT = 10;

  /** The most that a node gets when its demotion ends. */
  private static final int DEMOTED_PERCENT = 50;

  /** A node loses a step for this much time of being busier, or for a fifth of it being slower. */
  private static final long DECREASE_INTERVAL_MS = 5_000;

  private static final int SLOWNESS_WEIGHT = 5;

  /** Long, because every change of a writer pauses a partition. */
  private static final long INCREASE_INTERVAL_MS = 60_000;

  /** The part of an ingest node's CPU that one step moves, of which writers use a quarter. */
  private static final double CPU_SHARE_PER_STEP = 0.25 * STEP_PERCENT / FULL_PERCENT;

  private static final class Share {
    final HeadroomHistory history = new HeadroomHistory();
    int percent = FULL_PERCENT;

    /** Rises while the node is busier or slower, and falls otherwise. */
    long excessMs;

    long withoutExcessMs;
  }

  private final Map<String, Share> shares = new HashMap<>();

  /** Called once per {@link PlacementManager#STEP_INTERVAL_MS}. A restart resets a node's share. */
  void recordNodes(List<NodeObservation> nodes, Set<String> demotedNames, long nowMs) {
    shares
        .keySet()
        .retainAll(
            Set.copyOf(
                nodes.stream()
                    .filter(node -> node.hasPhase(NodeStatus.Phase.RUNNING))
                    .map(NodeObservation::name)
                    .toList()));
    List<NodeObservation> serving =
        nodes.stream()
            .filter(node -> node.isRunning() && !demotedNames.contains(node.name()))
            .toList();
    serving.forEach(node -> getShare(node).history.recordSample(node.getHeadroom(), nowMs));
    List<Headroom> means =
        serving.stream().map(node -> getShare(node).history.computeMean()).toList();
    long medianLatencyMs =
        Medians.findUpper(serving.stream().mapToLong(OutlierDetector::getReportedLatencyMs));
    for (NodeObservation node : serving) {
      Headroom mean = getShare(node).history.computeMean();
      int weight =
          OutlierDetector.isMuchSlower(OutlierDetector.getReportedLatencyMs(node), medianLatencyMs)
                  && !OutlierDetector.isLinkFull(node)
              ? SLOWNESS_WEIGHT
              : mean.isAboveShare(means) ? 1 : 0;
      List<Headroom> receivers = new ArrayList<>(means);
      receivers.remove(mean);
      boolean isGranted =
          RecoveryBudget.isGranted(CPU_SHARE_PER_STEP * mean.computeProcessCores(), receivers);
      updateShare(
          getShare(node), isGranted && node.uptimeMs() >= OutlierDetector.WARM_UP_MS ? weight : 0);
    }
    shares.forEach((name, share) -> {
      if (demotedNames.contains(name)) {
        share.percent = Math.min(share.percent, DEMOTED_PERCENT);
      }
    });
  }

  int getPercent(String nodeName) {
    Share share = shares.get(nodeName);
    return share == null ? FULL_PERCENT : share.percent;
  }

  private Share getShare(NodeObservation node) {
    return shares.computeIfAbsent(node.name(), _ -> new Share());
  }

  private static void updateShare(Share share, int weight) {
    long stepMs = PlacementManager.STEP_INTERVAL_MS;
    share.excessMs = Math.max(0, share.excessMs + (weight > 0 ? weight * stepMs : -stepMs));
    share.withoutExcessMs += weight > 0 ? 0 : stepMs;
    if (share.excessMs >= DECREASE_INTERVAL_MS) {
      share.excessMs = 0;
      share.withoutExcessMs = 0;
      share.percent = Math.max(MIN_PERCENT, share.percent - STEP_PERCENT);
    } else if (share.withoutExcessMs >= INCREASE_INTERVAL_MS) {
      share.withoutExcessMs = 0;
      share.percent = Math.min(FULL_PERCENT, share.percent + STEP_PERCENT);
    }
  }
}
