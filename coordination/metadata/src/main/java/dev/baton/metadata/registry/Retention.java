package dev.baton.metadata.registry;

import dev.baton.log.Checkpoint;
import java.util.Map;

/** The oldest checkpoint of each partition from which a new consumer may read. */
public record Retention(Map<Integer, Checkpoint> starts) {
  public Checkpoint startOf(int partition) {
    return starts.getOrDefault(partition, Checkpoint.START);
  }
}
