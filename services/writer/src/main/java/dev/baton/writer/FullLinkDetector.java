package dev.baton.writer;

import dev.baton.common.EventLoop;
import dev.baton.common.ThroughputMeter;
import dev.baton.log.segment.SegmentStore;
import dev.baton.log.segment.SegmentStores;
import dev.baton.log.write.PartitionWriter;
import dev.baton.logclient.protocol.LinkQueueProbe;
import dev.baton.node.FullLinkPoller;
import dev.baton.node.NodeContext;
import dev.baton.node.NodeHealth;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node's appends are late because its network is full: pings find a queue, the
 * node carries about as much as its peers, and the log cluster keeps confirming at least a third of
 * its recent peak rate. That is load, which a takeover or an evacuation would send over the same
 * link again. Confined to the loop.
 */
final class FullLinkDetector {
  private static final Logger LOG = LoggerFactory.getLogger(FullLinkDetector.class);

  /** A link that carries less is faulty, whatever it carried before. */
  private static final long MIN_BYTES_PER_SECOND = 48 << 10;

  private static final long MAX_CONFIRMATION_GAP_MS = 500;

  /** Bridges single prompt pings, and the bursts in which a full link confirms. */
  private static final long HOLD_MS = 500;

  /**
   * A link that carries less than this share of the other zones' rate is weak, which is a fault.
   */
  private static final double MIN_RATE_RATIO = 0.75;

  /** The same if a remedy would move the load to another full link. */
  private static final double MIN_RATE_RATIO_AMONG_FULL_LINKS = 0.3;

  /** By then the other zones have reported their queues, and catch-up reads have yielded. */
  private static final long MIN_WEAK_DURATION_MS = 2_000;

  /** Enough for a takeover, unless the standby defers it for lack of CPU or of bandwidth. */
  private static final long WEAK_LINK_AGE_MS = 2 * FailoverTimeouts.DEFAULT.stallMs();

  private static final long DEMOTION_HOLD_MS = 2_000;
  private static final long POLL_INTERVAL_MS = 500;
  private static final long LOG_INTERVAL_MS = 10_000;

  private static final class ClusterLoad {
    final ThroughputMeter confirmedBytes = new ThroughputMeter();
    long lastConfirmationMs = Long.MIN_VALUE / 2;
    long lastLateAppendMs = Long.MIN_VALUE;
    long fullUntilMs = Long.MIN_VALUE;

    boolean isAdvancing(long nowMs) {
      return nowMs - lastConfirmationMs <= MAX_CONFIRMATION_GAP_MS
          && confirmedBytes.measureBytesPerSecond(nowMs)
              >= Math.max(
                  MIN_BYTES_PER_SECOND, confirmedBytes.measurePeakBytesPerSecond(nowMs) / 3);
    }
  }

  private final EventLoop loop;
  private final LinkQueueProbe probe;
  private final SegmentStores stores;
  private final NodeHealth health;
  private final String ownZone;
  private final FullLinkPoller poller;
  private final Map<String, FullLinkPoller.Report> reportsByZone = new ConcurrentHashMap<>();
  private final ThroughputMeter allConfirmedBytes = new ThroughputMeter();
  private final Map<String, ClusterLoad> loadsByCluster = new HashMap<>();
  private Map<PartitionWriter, Long> previousBytesByWriter = Map.of();
  private long nextLogMs = Long.MIN_VALUE;
  private long nextPollMs = Long.MIN_VALUE;
  private long demotionDeferredUntilMs = Long.MIN_VALUE;
  private volatile long peakBytesPerSecond;
  private long fullUntilMs = Long.MIN_VALUE;
  private long weakSinceMs;
  private long weakUntilMs = Long.MIN_VALUE;
  private volatile long peerFullMs = Long.MIN_VALUE;
  private volatile long queuedUntilMs = Long.MIN_VALUE;

  FullLinkDetector(SupervisorContext host, NodeContext node) {
    this.loop = host.loop();
    this.probe = host.transport().createQueueProbe(host.nodeName());
    this.stores = host.writers().stores();
    this.health = node.health();
    this.ownZone = node.cluster().zone();
    this.poller = new FullLinkPoller(node.cluster());
  }

  /** Reports any appends that queue on a link, also if they hardly advance. Thread-safe. */
  FullLinkPoller.Report createReport() {
    return new FullLinkPoller.Report(loop.monotonicMs() < queuedUntilMs, peakBytesPerSecond);
  }

  /** Returns whether a link was full at any time since a present stall can have begun. */
  boolean wasAnyLinkFull() {
    return loop.monotonicMs() - FailoverTimeouts.STALL_BOUND_MS < fullUntilMs;
  }

  /** An evacuation sends its whole backlog at once, which fills a link before pings can tell. */
  void recordEvacuation() {
    if (peakBytesPerSecond >= MIN_BYTES_PER_SECOND) {
      fullUntilMs = Math.max(fullUntilMs, loop.monotonicMs());
    }
  }

  /** Returns whether another zone's link was full, whose queue delays its replies to this node. */
  boolean wasPeerLinkFull() {
    return loop.monotonicMs() - FailoverTimeouts.STALL_BOUND_MS < peerFullMs;
  }

  boolean isLinkFull(String logCluster) {
    ClusterLoad load = loadsByCluster.get(logCluster);
    return load != null && loop.monotonicMs() < load.fullUntilMs;
  }

  /** Ends sooner than {@link #isLinkFull}, so that the probes of a frozen cluster start in time. */
  boolean isConfirmingOverFullLink(String logCluster) {
    ClusterLoad load = loadsByCluster.get(logCluster);
    return load != null
        && isLinkFull(logCluster)
        && loop.monotonicMs() - load.lastConfirmationMs < FailoverTimeouts.DEFAULT.slowMs();
  }

  /**
   * Returns the age of the oldest append of {@code writer}, or 0 while load explains it. Behind a
   * weak link the age is raised, because the batches then wait in the windows of their forwarders.
   */
  long measureUnexplainedAgeMs(PartitionWriter writer) {
    long ageMs = writer.measureAppendAgeMs();
    long nowMs = loop.monotonicMs();
    if (nowMs < weakUntilMs && nowMs - weakSinceMs >= MIN_WEAK_DURATION_MS) {
      return Math.max(ageMs, WEAK_LINK_AGE_MS);
    }
    return ageMs < FailoverTimeouts.DEFAULT.maxStallMs()
            && isLinkFull(writer.segment().logCluster())
        ? 0
        : ageMs;
  }

  /** Samples all {@code writers} of this node, whose peers may all be slow. */
  void recordTick(List<PartitionWriter> writers, boolean arePeersSlow) {
    long nowMs = loop.monotonicMs();
    Map<PartitionWriter, Long> bytesByWriter = HashMap.newHashMap(writers.size());
    for (PartitionWriter writer : writers) {
      ClusterLoad load =
          loadsByCluster.computeIfAbsent(writer.segment().logCluster(), _ -> new ClusterLoad());
      bytesByWriter.put(writer, writer.getConfirmedBytes());
      long byteCount = writer.getConfirmedBytes() - previousBytesByWriter.getOrDefault(writer, 0L);
      if (byteCount > 0) {
        load.confirmedBytes.recordBytes(byteCount, nowMs);
        allConfirmedBytes.recordBytes(byteCount, nowMs);
        load.lastConfirmationMs = nowMs;
      }
      if (writer.measureAppendAgeMs() >= LinkQueueProbe.LATE_APPEND_MS) {
        load.lastLateAppendMs = nowMs;
      }
    }
    previousBytesByWriter = bytesByWriter;
    peakBytesPerSecond = allConfirmedBytes.measurePeakBytesPerSecond(nowMs);
    if (peakBytesPerSecond >= MIN_BYTES_PER_SECOND
        && loadsByCluster.values().stream().anyMatch(load -> load.lastLateAppendMs == nowMs)
        && probe.checkQueue()) {
      classifyQueue(nowMs);
    } else if (peakBytesPerSecond >= MIN_BYTES_PER_SECOND && arePeersSlow) {
      pollZones(nowMs);
    }
    health.setLinkFull(nowMs < demotionDeferredUntilMs);
  }

  private void pollZones(long nowMs) {
    if (nowMs >= nextPollMs) {
      if (nowMs >= nextPollMs + FailoverTimeouts.STALL_BOUND_MS) {
        reportsByZone.clear();
      }
      nextPollMs = nowMs + POLL_INTERVAL_MS;
      poller.pollZones((zone, report) -> {
        reportsByZone.put(zone, report);
        if (report.isFull() && !zone.equals(ownZone)) {
          peerFullMs = loop.monotonicMs();
        }
      });
    }
  }

  private void classifyQueue(long nowMs) {
    queuedUntilMs = nowMs + HOLD_MS;
    pollZones(nowMs);
    if (nowMs >= nextLogMs) {
      nextLogMs = nowMs + LOG_INTERVAL_MS;
      LOG.info(
          "The network is full: appends queue, and reach {} bytes/s at most", peakBytesPerSecond);
    }
    List<FullLinkPoller.Report> others =
        reportsByZone.entrySet().stream()
            .filter(entry -> !entry.getKey().equals(ownZone))
            .map(Map.Entry::getValue)
            .toList();
    double usualBytesPerSecond =
        others.stream().mapToLong(FullLinkPoller.Report::peakBytesPerSecond).average().orElse(0);
    boolean isAnotherLinkFull = others.stream().anyMatch(FullLinkPoller.Report::isFull);
    if (peakBytesPerSecond
        < usualBytesPerSecond
            * (isAnotherLinkFull ? MIN_RATE_RATIO_AMONG_FULL_LINKS : MIN_RATE_RATIO)) {
      if (!wasPeerLinkFull()) {
        weakSinceMs = nowMs < weakUntilMs ? weakSinceMs : nowMs;
        weakUntilMs = nowMs + HOLD_MS;
      }
      return;
    }
    for (Map.Entry<String, ClusterLoad> entry : loadsByCluster.entrySet()) {
      ClusterLoad load = entry.getValue();
      if (load.isAdvancing(nowMs)) {
        stores.getStore(entry.getKey()).thenAccept(SegmentStore::reportFullLink);
        load.fullUntilMs = nowMs + HOLD_MS;
        fullUntilMs = load.fullUntilMs;
        if (!others.isEmpty()) {
          demotionDeferredUntilMs = nowMs + DEMOTION_HOLD_MS;
        }
      }
    }
  }
}
