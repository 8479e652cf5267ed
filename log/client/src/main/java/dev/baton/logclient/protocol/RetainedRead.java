package dev.baton.logclient.protocol;

import dev.baton.log.segment.SegmentId;

/**
 * A reader's request for confirmed records that the node which wrote {@code segment} has in memory.
 */
public record RetainedRead(SegmentId segment, long fromOffset, long endOffset, int maxBytes) {}
