package dev.baton.verify.history;

import java.util.List;

/**
 * The answer to a query for the count and the fingerprint sum of all events of an environment.
 *
 * @param minPositions what the request sent as {@code min_positions}
 * @param minCoverage what the request sent as {@code min_coverage}
 */
public record QueryAnswer(
    String node,
    long sentNs,
    List<LogPosition> minPositions,
    List<Coverage> minCoverage,
    long eventCount,
    long fingerprintSum,
    List<Coverage> coverage) {}
