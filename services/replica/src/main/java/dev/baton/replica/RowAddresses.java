package dev.baton.replica;

import dev.baton.log.Position;

/** Where the rows of a {@link StoredBlock} are in their partition. */
public interface RowAddresses {
  long getSequence(int row);

  Position getPosition(int row);

  /** Returns the first row whose sequence is at least {@code sequence}, or the row count. */
  int findFirstRow(long sequence);
}
