package dev.baton.query.execution;

import static java.util.Objects.requireNonNull;

import dev.baton.query.collector.Collector;
import dev.baton.query.collector.PassResult;
import dev.baton.query.collector.ScanPlan;
import dev.baton.query.limits.TaskMemory;
import dev.baton.query.protocol.ShardOperation;
import dev.baton.query.protocol.ShardReply;
import dev.baton.query.spec.Coverage;
import dev.baton.scan.MemoryMeter;
import java.nio.ByteBuffer;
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
  private final MemoryMeter memory;

  private @Nullable PassResult result;
  private long partialBytes;

  public MergeTask(ShardOperation operation, List<ShardReply> replies, MemoryMeter memory) {
    this.memory = memory;

    this.collector =
        ScanPlan.ofOperation(operation).collectorFactory().apply(new TaskMemory(memory));

    for (ShardReply reply : replies) {
      coverage.addAll(reply.coverage());
      partialBytes += reply.countPartialBytes();
      partials.addAll(reply.takePartials());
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
      byte[] partial = partials.remove();
      collector.mergePartial(ByteBuffer.wrap(partial));
      memory.addBytes(-partial.length);
    } else if (!collector.runDeferredStep()) {
      result = collector.finishPass(coverage);
    }
    return result == null;
  }
}
