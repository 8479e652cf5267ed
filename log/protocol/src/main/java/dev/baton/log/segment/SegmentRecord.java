package dev.baton.log.segment;

/** A record and its offset. */
public record SegmentRecord(long offset, byte[] bytes) {}
