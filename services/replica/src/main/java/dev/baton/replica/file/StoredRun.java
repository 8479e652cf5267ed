package dev.baton.replica.file;

/**
 * Consecutive events of one environment, which a size limit keeps or drops together.
 *
 * @param arrivalTimeMs all their events had arrived by then
 */
public record StoredRun(long arrivalTimeMs, long endSequence, long sizeBytes) {}
