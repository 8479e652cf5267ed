package dev.baton.log;

/**
 * A batch as a reader sees it. Batches of one group commit share their position.
 *
 * @param appendTimeMs the writer's wall clock, which may be wrong
 */
public record LoggedBatch(Position position, long firstSequence, long appendTimeMs, Batch batch) {}
