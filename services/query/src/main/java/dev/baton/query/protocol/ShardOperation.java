package dev.baton.query.protocol;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.baton.query.spec.Coverage;
import dev.baton.query.spec.EventScope;
import dev.baton.query.spec.Grouping;
import dev.baton.query.spec.Ranking;
import dev.baton.query.spec.TimeRange;
import java.util.List;

/** What a node computes from its replicas. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(ShardOperation.Aggregation.class),
  @JsonSubTypes.Type(ShardOperation.GroupCounting.class),
  @JsonSubTypes.Type(ShardOperation.CandidateAggregation.class),
  @JsonSubTypes.Type(ShardOperation.Search.class),
  @JsonSubTypes.Type(ShardOperation.DatasetListing.class),
  @JsonSubTypes.Type(ShardOperation.FieldListing.class),
  @JsonSubTypes.Type(ShardOperation.Export.class)
})
public sealed interface ShardOperation {
  /**
   * Groups and aggregates events. Unless {@code isSinglePass}, many groups make it ask for two
   * passes.
   */
  record Aggregation(EventScope scope, Grouping grouping, Ranking ranking, boolean isSinglePass)
      implements ShardOperation {}

  /** Counts the groups of {@code aggregation} by their hashes. */
  record GroupCounting(Aggregation aggregation) implements ShardOperation {}

  /**
   * Runs {@code aggregation} on the groups that have one of the sorted {@code groupHashes}, within
   * {@code coverage}. No other group weighs more than {@code excludedWeight}, which is negative if
   * there is none.
   */
  record CandidateAggregation(
      Aggregation aggregation, long[] groupHashes, long excludedWeight, List<Coverage> coverage)
      implements ShardOperation {}

  /** Finds the {@code limit} newest events. */
  record Search(EventScope scope, int limit, boolean oldestFirst) implements ShardOperation {}

  /** Lists the datasets. */
  record DatasetListing(TimeRange range) implements ShardOperation {}

  /** Lists the fields of {@code dataset}. */
  record FieldListing(String dataset, TimeRange range) implements ShardOperation {}

  /** Reads a page of one partition in order. */
  record Export(long fromSequence, int limit) implements ShardOperation {}
}
