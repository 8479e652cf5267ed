package dev.baton.query.collector;

import dev.baton.query.protocol.ShardOperation;
import dev.baton.query.spec.EventScope;
import dev.baton.scan.DatasetFilter;
import java.util.function.Function;
import java.util.function.Supplier;

/** Which blocks an operation reads, in what order, and into what. */
public record ScanPlan(
    long fromSequence,
    long minTimeNs,
    long maxTimeNs,
    BlockOrder order,
    Supplier<Collector> collectorFactory) {
  /** The order in which a collector needs its blocks. */
  public enum BlockOrder {
    ANY,
    SEQUENCE,
    NEWEST_FIRST
  }

  public static ScanPlan ofOperation(ShardOperation operation) {
    return switch (operation) {
      case ShardOperation.Aggregation aggregation ->
          ofScope(
              aggregation.scope(),
              BlockOrder.ANY,
              scope -> new AggregationCollector(scope, aggregation));
      case ShardOperation.GroupCounting counting ->
          ofScope(
              counting.aggregation().scope(),
              BlockOrder.ANY,
              scope -> new GroupCountCollector(scope, counting.aggregation()));
      case ShardOperation.CandidateAggregation candidates ->
          ofScope(
              candidates.aggregation().scope(),
              BlockOrder.ANY,
              scope -> new CandidateCollector(scope, candidates));
      case ShardOperation.Search search ->
          ofScope(
              search.scope(),
              BlockOrder.NEWEST_FIRST,
              scope -> new SearchCollector(scope, search.limit(), search.oldestFirst()));
      case ShardOperation.DatasetListing listing ->
          ofScope(
              EventScope.matchingAll(DatasetFilter.ALL_DATASETS, listing.range()),
              BlockOrder.ANY,
              DatasetCollector::new);
      case ShardOperation.FieldListing listing ->
          ofScope(
              EventScope.matchingAll(listing.dataset(), listing.range()),
              BlockOrder.ANY,
              FieldCollector::new);
      case ShardOperation.Export export ->
          new ScanPlan(
              export.fromSequence(),
              Long.MIN_VALUE,
              Long.MAX_VALUE,
              BlockOrder.SEQUENCE,
              () -> new ExportCollector(export.fromSequence(), export.limit()));
    };
  }

  private static ScanPlan ofScope(
      EventScope scope, BlockOrder order, Function<ScopeFilter, Collector> factory) {
    ScopeFilter filter = ScopeFilter.compile(scope);
    return new ScanPlan(
        0, filter.minTimeNs(), filter.maxTimeNs(), order, () -> factory.apply(filter));
  }
}
