package dev.baton.log.route;

/** A condition that the metadata entry {@code key} of {@code table} still has {@code version}. */
public record Guard(String table, String key, long version) {}
