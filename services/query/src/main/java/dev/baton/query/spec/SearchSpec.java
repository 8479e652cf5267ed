package dev.baton.query.spec;

import dev.baton.scan.Filter;
import dev.baton.scan.FilterCombination;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of {@code POST /1/search}. */
public record SearchSpec(
    @Nullable List<Filter> filters,
    @Nullable FilterCombination filterCombination,
    @Nullable Long timeRange,
    @Nullable Long startTime,
    @Nullable Long endTime,
    @Nullable Integer limit,
    @Nullable List<String> minPositions,
    @Nullable List<Coverage> minCoverage,
    boolean allowStale)
    implements ScopedSpec {}
