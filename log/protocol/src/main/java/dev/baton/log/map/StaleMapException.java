package dev.baton.log.map;

import dev.baton.common.UnavailableException;

/** A partition has been fenced with a newer {@link PartitionMap} than the caller's. */
public final class StaleMapException extends UnavailableException {
  public StaleMapException() {
    super("the environment's partitions have changed, and this node has not loaded the change");
  }
}
