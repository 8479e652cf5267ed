package dev.baton.log;

/**
 * A writer's report of how far its partition is confirmed.
 *
 * @param confirmed never between the fragments of a batch, and never directly after a marker
 * @param previousEnd the end of the segment before that of {@code confirmed}
 * @param freshAsOfMs a time, on this process's monotonic clock, not after the start of a confirmed
 *     append. The writer was not fenced then, so every batch acked earlier is below {@code
 *     confirmed}.
 */
public record Tail(Checkpoint confirmed, Position previousEnd, long freshAsOfMs) {}
