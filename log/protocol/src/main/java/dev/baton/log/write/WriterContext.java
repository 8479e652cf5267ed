package dev.baton.log.write;

import dev.baton.common.EventLoop;
import dev.baton.common.FeatureGate;
import dev.baton.log.route.Guard;
import dev.baton.log.route.RouteStore;
import dev.baton.log.route.Segment;
import dev.baton.log.segment.SegmentReader;
import dev.baton.log.segment.SegmentStores;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * What the writers of the node {@code nodeName} share. They all run on {@code loop}.
 *
 * @param retirementGuards returns the condition that a log cluster is not retired, or throws if it
 *     is
 */
public record WriterContext(
    String nodeName,
    EventLoop loop,
    AppendPacer pacer,
    RetainedRecords retainedRecords,
    RandomGenerator random,
    SegmentStores stores,
    RouteStore routes,
    Function<String, Guard> retirementGuards,
    WriterLimits limits,
    FeatureGate features) {
  /** Runs {@code operation} on a reader of {@code segment}, and then closes the reader. */
  public <T> CompletableFuture<T> useReader(
      Segment segment, Function<SegmentReader, CompletableFuture<T>> operation) {
    return stores.useReader(segment.logCluster(), segment.id(), operation);
  }
}
