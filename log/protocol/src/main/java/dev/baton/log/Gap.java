package dev.baton.log;

/**
 * Sequence numbers that a reader will never receive, because an operator abandoned their log
 * cluster. If the writer was lost too, the last one stands for an unknown number of further events.
 *
 * @param toSequence exclusive
 */
public record Gap(long fromSequence, long toSequence) {}
