package dev.baton.log.route;

import dev.baton.log.Checkpoint;

/**
 * Consecutive records of an abandoned segment that its log cluster lacks.
 *
 * @param firstSequence the number of events before {@code firstOffset}
 * @param end where readers continue
 */
public record LostRange(long firstOffset, long firstSequence, Checkpoint end) {}
