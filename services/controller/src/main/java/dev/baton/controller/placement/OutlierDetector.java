package dev.baton.controller.placement;

import dev.baton.common.Medians;
import dev.baton.controller.cluster.NodeObservation;
import dev.baton.metadata.registry.Demotion;
import dev.baton.node.Headroom;
import dev.baton.node.HeadroomHistory;
import dev.baton.node.NodeLoad;
import dev.baton.node.NodeStatus;
import dev.baton.node.PartitionStatus;
import dev.baton.node.RecoveryBudget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Chooses the nodes of one role that are demoted: those that are much slower than most others, for
 * several reports. If all are slow, none is an outlier. Nor is a node whose load explains its
 * latency, and the others must have the headroom for its work. Not thread-safe.
 */
final class OutlierDetector {
  /** A shorter latency is never a fault. */
  private static final long MIN_LATENCY_MS = 250;

  /** A saturated node sheds load by itself, until its latency nears the promised bound. */
  private static final long MIN_SATURATED_LATENCY_MS = 3_000;

  private static final int OUTLIER_FACTOR = 4;
  private static final int MIN_PEER_COUNT = 2;

  /** A slow report adds 2 to a node's score, and any other subtracts 1. */
  private static final int DEMOTION_SCORE = 8;

  /** A new process is slow until its code is compiled. */
  static final long WARM_UP_MS = 20_000;

  /** An idle node looks fast, so only a trial shows recovery. Each failed one doubles the term. */
  private static final long MIN_TERM_MS = 15_000;

  private static final long MAX_TERM_MS = 600_000;

  private static final class NodeRecord {
    final ReaderLag readerLag = new ReaderLag();
    final HeadroomHistory headroom = new HeadroomHistory();
    long reportCount = -1;
    long readerLagMs;
    int score;
    long warmUpEndMs = Long.MIN_VALUE;
    boolean isDemoted;
    long termMs;
    long termEndMs = Long.MIN_VALUE / 2;
  }

  private final Map<String, NodeRecord> records = new HashMap<>();
  private int overloadStepCount;

  /** Returns whether most of the running {@code nodes} report that they are slow. */
  static boolean isOverloaded(List<NodeObservation> nodes) {
    return Medians.findLower(
            nodes.stream()
                .filter(NodeObservation::isRunning)
                .mapToLong(OutlierDetector::getReportedLatencyMs))
        >= MIN_LATENCY_MS;
  }

  static boolean isMuchSlower(long latencyMs, long peerLatencyMs) {
    return latencyMs >= Math.max(MIN_LATENCY_MS, OUTLIER_FACTOR * peerLatencyMs);
  }

  /**
   * Returns the demotions that should exist, given those of {@code demotedNames}. Together with the
   * nodes that are not running, they never exceed a third of {@code nodes}, rounded up.
   *
   * @param isNetworkFull whether load explains a latency of all {@code nodes}, as a full link does
   */
  List<Demotion> chooseDemotions(
      List<NodeObservation> nodes,
      Map<Integer, PartitionStatus.Writing> writers,
      Set<String> demotedNames,
      boolean isNetworkFull,
      long nowMs) {
    records.keySet().retainAll(Set.copyOf(nodes.stream().map(NodeObservation::name).toList()));
    List<NodeObservation> serving =
        nodes.stream()
            .filter(node -> node.isRunning() && !demotedNames.contains(node.name()))
            .toList();
    nodes.forEach(node ->
        getRecord(node).readerLagMs = getRecord(node).readerLag.measureLagMs(node, writers));
    boolean isRoleOverloaded =
        Medians.findLower(serving.stream().mapToLong(this::getLatencyMs)) >= MIN_LATENCY_MS
            || serving.stream().anyMatch(node -> node.getHeadroom().isSaturated());
    overloadStepCount = isRoleOverloaded ? overloadStepCount + 1 : 0;
    for (NodeObservation node : nodes) {
      updateTerm(getRecord(node), demotedNames.contains(node.name()), nowMs);
      updateScore(node, serving, isNetworkFull, nowMs);
    }
    long absentCount =
        nodes.stream().filter(node -> !node.isRunning() && !getRecord(node).isDemoted).count();
    List<NodeObservation> candidates =
        nodes.stream()
            .filter(node -> needsDemotion(node, nowMs))
            .sorted(
                Comparator.comparingInt((NodeObservation node) -> getRecord(node).score)
                    .thenComparing(node -> getRecord(node).isDemoted)
                    .thenComparingLong(this::getLatencyMs)
                    .reversed())
            .limit(Math.max(0, Math.ceilDiv(nodes.size(), 3) - absentCount))
            .toList();
    return selectGranted(candidates, serving).stream()
        .map(node ->
            new Demotion(
                node.name(),
                "its work waited %d ms, and that of its peers %d ms"
                    .formatted(getLatencyMs(node), findMedianLatencyMs(listPeers(node, serving)))))
        .toList();
  }

  /** A node that is stalled uses less CPU than its work needs, so its peers' use is the minimum. */
  private List<NodeObservation> selectGranted(
      List<NodeObservation> candidates, List<NodeObservation> serving) {
    List<Headroom> receivers =
        serving.stream()
            .filter(node ->
                candidates.stream().noneMatch(candidate -> candidate.name().equals(node.name())))
            .map(node -> getRecord(node).headroom.computeMean())
            .toList();
    double usualCores =
        receivers.stream().mapToDouble(Headroom::computeProcessCores).min().orElse(0);
    List<NodeObservation> granted = new ArrayList<>();
    double workCores = 0;
    for (NodeObservation node : candidates) {
      NodeRecord record = getRecord(node);
      if (!record.isDemoted) {
        workCores += Math.max(usualCores, record.headroom.computeMean().computeProcessCores());
      }
      if (record.isDemoted || RecoveryBudget.isGranted(workCores, receivers)) {
        granted.add(node);
      }
    }
    return granted;
  }

  /** A term ends early if the other nodes cannot carry the load. */
  private boolean needsDemotion(NodeObservation node, long nowMs) {
    NodeRecord record = getRecord(node);
    if (!record.isDemoted) {
      return node.isRunning() && record.score >= DEMOTION_SCORE;
    }
    return !node.hasPhase(NodeStatus.Phase.STARTING)
        && (record.score > 0 || (nowMs < record.termEndMs && overloadStepCount < DEMOTION_SCORE));
  }

  private void updateScore(
      NodeObservation node, List<NodeObservation> serving, boolean isNetworkFull, long nowMs) {
    NodeRecord record = getRecord(node);
    if (node.hasPhase(NodeStatus.Phase.STARTING)) {
      record.warmUpEndMs = nowMs + WARM_UP_MS;
      record.score = 0;
    }
    if (node.reportCount() != record.reportCount) {
      record.reportCount = node.reportCount();
      record.headroom.recordSample(node.getHeadroom(), nowMs);
      long minLatencyMs =
          record.headroom.isSaturated(nowMs) || isLinkFull(node) || isNetworkFull
              ? MIN_SATURATED_LATENCY_MS
              : MIN_LATENCY_MS;
      boolean isSlow =
          nowMs >= record.warmUpEndMs
              && getLatencyMs(node) >= minLatencyMs
              && isOutlier(node, serving);
      record.score = Math.clamp(record.score + (isSlow ? 2 : -1), 0, DEMOTION_SCORE);
    }
  }

  private static void updateTerm(NodeRecord record, boolean isDemoted, long nowMs) {
    if (isDemoted && !record.isDemoted) {
      boolean isRecurrence = nowMs - record.termEndMs < MAX_TERM_MS;
      record.termMs = isRecurrence ? Math.min(2 * record.termMs, MAX_TERM_MS) : MIN_TERM_MS;
      record.termEndMs = nowMs + record.termMs;
    }
    record.isDemoted = isDemoted;
  }

  private boolean isOutlier(NodeObservation node, List<NodeObservation> serving) {
    List<NodeObservation> peers = listPeers(node, serving);
    return peers.size() >= MIN_PEER_COUNT
        && isMuchSlower(getLatencyMs(node), findMedianLatencyMs(peers));
  }

  private static List<NodeObservation> listPeers(
      NodeObservation node, List<NodeObservation> serving) {
    return serving.stream().filter(peer -> !peer.name().equals(node.name())).toList();
  }

  private long findMedianLatencyMs(List<NodeObservation> nodes) {
    return Medians.findUpper(nodes.stream().mapToLong(this::getLatencyMs));
  }

  private long getLatencyMs(NodeObservation node) {
    return Math.max(getReportedLatencyMs(node), getRecord(node).readerLagMs);
  }

  static boolean isLinkFull(NodeObservation node) {
    return node.findLoad().filter(NodeLoad::isLinkFull).isPresent();
  }

  static long getReportedLatencyMs(NodeObservation node) {
    return node.findLoad().map(NodeLoad::latencyMs).orElse(0L);
  }

  private NodeRecord getRecord(NodeObservation node) {
    return records.computeIfAbsent(node.name(), _ -> new NodeRecord());
  }
}
