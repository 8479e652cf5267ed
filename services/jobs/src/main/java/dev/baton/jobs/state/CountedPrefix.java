package dev.baton.jobs.state;

import dev.baton.log.Checkpoint;
import dev.baton.metadata.registry.PartitionProgress;
import java.util.List;

/** The part of a data partition that counted commits cover. */
public record CountedPrefix(long lastCommitId, PartitionProgress progress, Watermark horizon) {
  /**
   * Returns the prefix of a partition without a commit, whose retained log begins at {@code start}.
   */
  public static CountedPrefix createEmpty(Checkpoint start) {
    return new CountedPrefix(0, new PartitionProgress(start, List.of()), Watermark.START);
  }
}
