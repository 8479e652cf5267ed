package dev.baton.controller.zookeeper;

import dev.baton.metadata.protocol.Lineage;
import dev.baton.metadata.protocol.SeenMetadata;
import java.util.List;
import java.util.OptionalLong;

/** The history of an image of the metadata, which ends with the transaction {@code zxid}. */
public record HistoryPrefix(long restoreTimeMs, List<LineageHistory.Epoch> epochs, long zxid) {
  /**
   * Of two histories that diverged, prefers the one that got further in their last common epoch.
   * The other continued from old disks, and its higher transaction IDs mean nothing.
   */
  public boolean isAheadOf(HistoryPrefix other) {
    if (restoreTimeMs != other.restoreTimeMs) {
      return restoreTimeMs > other.restoreTimeMs;
    }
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

  boolean includesEssentials(SeenMetadata seen) {
    Lineage lineage = seen.lineage();
    if (lineage.restoreTimeMs() != restoreTimeMs) {
      return lineage.restoreTimeMs() < restoreTimeMs;
    }
    // The node may have been down for all listed epochs, or have seen an election after the image.
    return lineage.epoch() < epochs.getFirst().number()
        || seen.essentialZxid()
            <= findEndZxid(lineage.epochId())
                .orElse(lineage.epoch() > epochs.getLast().number() ? zxid : 0);
  }
}
