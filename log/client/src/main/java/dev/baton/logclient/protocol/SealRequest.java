package dev.baton.logclient.protocol;

import dev.baton.log.route.Segment;

/**
 * A standby's request that the writer hand off to {@code successor}, and return its IDs from {@code
 * fromIndex} on.
 */
public record SealRequest(Segment successor, long fromIndex) {}
