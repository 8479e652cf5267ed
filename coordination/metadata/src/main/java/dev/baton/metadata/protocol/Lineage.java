package dev.baton.metadata.protocol;

import java.util.Comparator;

/**
 * Names the history to which a reply's transaction IDs belong. The IDs alone do not, because
 * controllers that restart on old or empty disks issue them again.
 *
 * @param originId random; chosen when the controllers first started, and kept by a restore
 * @param restoreTimeMs the Unix time of the latest restore, or 0; it never falls
 * @param epoch ZooKeeper's epoch, which rises with each election
 * @param epochId random; chosen in that epoch
 */
public record Lineage(long originId, long restoreTimeMs, long epoch, long epochId) {
  public static final Comparator<Lineage> BY_AGE =
      Comparator.comparingLong(Lineage::restoreTimeMs).thenComparingLong(Lineage::epoch);
}
