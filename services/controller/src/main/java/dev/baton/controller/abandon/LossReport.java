package dev.baton.controller.abandon;

import java.util.List;

/**
 * What abandoning a log cluster loses.
 *
 * @param abandoned false if nothing was changed
 * @param partitions those whose current segment cannot be recovered, system partitions included
 * @param consumers each reader that gets a gap, once for each partition
 */
public record LossReport(
    String logCluster,
    boolean abandoned,
    List<PartitionLoss> partitions,
    List<ConsumerLoss> consumers) {
  /**
   * The loss at the end of one partition.
   *
   * @param system whether it holds the jobs' state, so that its events are their records
   * @param writerLost whether the end is unknown. More may then be lost than {@code
   *     lostEventCount}, namely what the writer acked after its standbys' last heartbeat.
   * @param survivingSequence the end of the furthest replica, or of what the log cluster still has
   * @param lostEventCount the acked events after that
   * @param resumeSequence the sequence of the next event
   */
  public record PartitionLoss(
      int partition,
      boolean system,
      boolean writerLost,
      long survivingSequence,
      long lostEventCount,
      long resumeSequence) {}

  /** The events that one reader is known to miss. A replica fetches those that its peer has. */
  public record ConsumerLoss(
      String consumer, int partition, long firstSequence, long lostEventCount) {}
}
