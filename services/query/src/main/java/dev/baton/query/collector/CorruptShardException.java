package dev.baton.query.collector;

import dev.baton.common.CorruptDataException;
import dev.baton.common.UnavailableException;
import java.util.function.Supplier;

/** Names the replica whose data is corrupt. The query continues on another replica. */
public final class CorruptShardException extends UnavailableException {
  private final int partition;
  private final CorruptDataException corruption;

  private CorruptShardException(int partition, CorruptDataException corruption) {
    super(
        "the replica of partition " + partition + " is corrupt: " + corruption.getMessage(),
        corruption);
    this.partition = partition;
    this.corruption = corruption;
  }

  /** Runs {@code read}, and attributes any corruption that it finds to {@code partition}. */
  public static <T> T readPartition(int partition, Supplier<T> read) {
    try {
      return read.get();
    } catch (CorruptDataException e) {
      throw new CorruptShardException(partition, e);
    }
  }

  public int partition() {
    return partition;
  }

  public CorruptDataException corruption() {
    return corruption;
  }
}
