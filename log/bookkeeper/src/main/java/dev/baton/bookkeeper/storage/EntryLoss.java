package dev.baton.bookkeeper.storage;

import java.io.IOException;

/**
 * Evidence that the journal lacks acknowledged entries, which it cannot name.
 *
 * @param isProven false if a torn write or a damaged inventory explains the evidence as well
 */
public record EntryLoss(String description, boolean isProven) {
  /** Must record the loss durably, because the evidence may be overwritten once it returns. */
  public interface Listener {
    void recordLoss(EntryLoss loss) throws IOException;
  }
}
