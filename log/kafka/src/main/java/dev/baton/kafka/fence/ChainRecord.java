package dev.baton.kafka.fence;

/** A record as the log stored it. */
public record ChainRecord(long offset, ChainHeader header, byte[] payload) {}
