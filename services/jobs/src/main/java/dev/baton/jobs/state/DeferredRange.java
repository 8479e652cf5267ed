package dev.baton.jobs.state;

import dev.baton.metadata.registry.PartitionProgress;

/**
 * Events of one environment that a {@link Commit} passed without counting them, so that its rules
 * do not delay the partition's other environments. Its own evaluations wait for them.
 *
 * @param start where that commit began. The log is retained from there.
 * @param horizon what {@code start} covers
 */
public record DeferredRange(
    Key key, PartitionProgress start, Watermark horizon, long firstSequence, long endSequence) {
  /** The ranges of one key are counted in order. */
  public record Key(int partition, int environmentId) {}
}
