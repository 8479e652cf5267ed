package dev.baton.controller.zookeeper;

import dev.baton.metadata.protocol.SeenMetadata;
import java.util.List;
import java.util.OptionalLong;

/** The history of an image of the metadata, which ends with the transaction {@code zxid}. */
public record HistoryPrefix(long restoreTimeMs, List<LineageHistory.Epoch> epochs, long zxid) {
  /**
   * Of two histories that diverged, prefers the one that got further in their last common epoch.
   * The other continued from old disks, and its higher transaction IDs mean nothing. Both must have
   * the same restore time; {@link Ancestry} compares others.
   */
  public boolean isAheadOf(HistoryPrefix other) {
    for (LineageHistory.Epoch epoch : epochs) {
      long endZxid = findEndZxid(epoch.id()).orElseThrow();
      long otherEndZxid = other.findEndZxid(epoch.id()).orElse(endZxid);
      if (endZxid != otherEndZxid) {
        return endZxid > otherEndZxid;
      }
    }
    return zxid > other.zxid;
  }

  /** Returns the last change up to the end of an epoch, if this history has that epoch. */
  OptionalLong findEndZxid(long epochId) {
    long endZxid = zxid;
    for (LineageHistory.Epoch epoch : epochs.reversed()) {
      if (epoch.id() == epochId) {
        return OptionalLong.of(endZxid);
      }
      endZxid = epoch.previousZxid();
    }
    return OptionalLong.empty();
  }

  /** {@code seen} must have this history's restore time. */
  boolean includesEssentials(SeenMetadata seen) {
    return includesChange(seen.lineage().epoch(), seen.lineage().epochId(), seen.essentialZxid());
  }

  /** {@code changeZxid} is a transaction of {@code other}, which has the same restore time. */
  boolean includesChange(HistoryPrefix other, long changeZxid) {
    return includesChange(other.epochs.getLast().number(), other.epochs.getLast().id(), changeZxid);
  }

  private boolean includesChange(long epoch, long epochId, long changeZxid) {
    // The node may have been down for all listed epochs, or have seen an election after the image.
    return epoch < epochs.getFirst().number()
        || changeZxid <= findEndZxid(epochId).orElse(epoch > epochs.getLast().number() ? zxid : 0);
  }
}
