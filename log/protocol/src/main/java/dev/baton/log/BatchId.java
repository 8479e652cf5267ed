package dev.baton.log;

/** The uniformly distributed 128-bit identity by which a writer drops repeated batches. */
public record BatchId(long high, long low) {}
