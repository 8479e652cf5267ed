package dev.baton.log;

/** The sequence and running checksum at the end of {@code epoch}. */
public record EpochBoundary(int epoch, long sequence, long checksum) {}
