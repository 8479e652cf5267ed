package dev.baton.query.execution;

import static java.util.Objects.requireNonNull;

import dev.baton.query.collector.Collector;
import dev.baton.query.collector.PassResult;
import dev.baton.query.collector.ScanPlan;
import dev.baton.query.limits.QueryMemoryPool;
import dev.baton.query.protocol.ShardOperation;
import dev.baton.query.protocol.ShardReply;
import dev.baton.query.spec.Coverage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges the partial results of one pass, one in each step. */
public final class MergeTask {
  private final List<Coverage> coverage = new ArrayList<>();
  private final Deque<byte[]> partials = new ArrayDeque<>();
  private final Collector collector;
  private final QueryMemoryPool.Reservation memory;
  private @Nullable PassResult result;
  private long partialBytes;

  public MergeTask(
      ShardOperation operation, List<ShardReply> replies, QueryMemoryPool.Reservation memory) {

    this.collector = ScanPlan.ofOperation(operation).collectorFactory().get();
    this.memory = memory;
    for (ShardReply reply : replies) {
      coverage.addAll(reply.coverage());
      partials.addAll(reply.partials());
      partialBytes += reply.countPartialBytes();
    }
    coverage.sort(Comparator.comparingInt(Coverage::partition));
  }

  public long partialBytes() {
    return partialBytes;
  }

  public List<Coverage> coverage() {
    return coverage;
  }

  /** Returns the result, after the last step. */
  public PassResult getResult() {
    return requireNonNull(result);
  }

  /** Runs one step, and returns whether another follows. */
  public boolean runStep() {
    if (!partials.isEmpty()) {
      long previousBytes = collector.estimateBytes();
      collector.mergePartial(partials.remove());
      memory.addBytes(collector.estimateBytes() - previousBytes);
    } else if (!collector.runDeferredStep()) {
      result = collector.finishPass(coverage);
    }
    return result == null;
  }
}
