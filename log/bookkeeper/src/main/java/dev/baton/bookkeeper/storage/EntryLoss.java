package dev.baton.bookkeeper.storage;

import java.io.IOException;
import java.util.Map;

/**
 * Evidence that the journal lacks acknowledged entries, which it cannot name.
 *
 * @param unaffectedEnds by ledger ID, the stored end of each ledger whose last entry was written
 *     after the damaged bytes, so that the loss can have left only holes in it
 */
public record EntryLoss(String description, Evidence evidence, Map<Long, Long> unaffectedEnds) {
  /** What else may explain the finding. */
  public enum Evidence {
    /** A torn write, or a release that keeps no inventory. */
    AMBIGUOUS,
    /** A new disk. */
    EMPTY_JOURNAL,
    /** An I/O error, which may be transient. */
    READ_ERROR,
    /** Nothing: no crash or power loss leaves it. */
    DAMAGE
  }

  /** Describes a loss that may affect the end of any ledger. */
  public EntryLoss(String description, Evidence evidence) {
    this(description, evidence, Map.of());
  }

  /** Returns whether the disk has failed, so that its lack of an entry proves nothing to a peer. */
  public boolean isProven() {
    return evidence == Evidence.DAMAGE || evidence == Evidence.READ_ERROR;
  }

  /** Must record the loss durably, because the evidence may be overwritten once it returns. */
  public interface Listener {
    void recordLoss(EntryLoss loss) throws IOException;
  }
}
