package dev.baton.query;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import dev.baton.common.Futures;
import dev.baton.common.Json;
import dev.baton.common.ThreadEventLoop;
import dev.baton.query.collector.PassResult;
import dev.baton.query.coordination.Coordinator;
import dev.baton.query.execution.MergeTask;
import dev.baton.query.limits.QueryMemoryPool;
import dev.baton.query.limits.QueryScheduler;
import dev.baton.query.protocol.ShardReply;
import dev.baton.query.spec.Consistency;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs a query's passes over the shards, and merges and renders large results on the scheduler.
 * Thread-safe; it blocks its caller.
 */
record QueryRunner(Coordinator coordinator, QueryScheduler scheduler, QueryMemoryPool budget) {
  /** Smaller partial results take less time on the calling thread than two handoffs would. */
  private static final long MIN_SCHEDULED_BYTES = 8 << 10;

  /** Returns the answer as JSON. */
  byte[] runQuery(Coordinator.Query query) {
    long startMs = ThreadEventLoop.readMonotonicMs();
    QueryScheduler.TaskGroup tasks = scheduler.createGroup();
    Coordinator.Query pass = query;
    while (true) {
      try (QueryMemoryPool.Reservation memory = budget.openReservation()) {
        List<ShardReply> replies =
            Futures.awaitResult(coordinator.fetchReplies(pass, startMs, memory));
        MergeTask merge = new MergeTask(pass.operation(), replies, memory);
        Consumer<BooleanSupplier> runSteps =
            merge.partialBytes() < MIN_SCHEDULED_BYTES
                ? QueryRunner::runAllSteps
                : step -> Futures.awaitResult(tasks.submitTask(_ -> step.getAsBoolean()));
        runSteps.accept(merge::runStep);
        switch (merge.getResult()) {
          case PassResult.Answer answer -> {
            return renderAnswer(answer, runSteps, memory);
          }
          case PassResult.NextPass next ->
              pass =
                  new Coordinator.Query(
                      query.environmentId(),
                      query.partitions(),
                      new Consistency(merge.coverage(), query.consistency().allowStale(), null),
                      next.operation());
        }
      }
    }
  }

  private static void runAllSteps(BooleanSupplier step) {
    while (step.getAsBoolean()) {}
  }

  private static byte[] renderAnswer(
      PassResult.Answer answer,
      Consumer<BooleanSupplier> runSteps,
      QueryMemoryPool.Reservation memory) {
    MeteredOutput output = new MeteredOutput(memory);
    runSteps.accept(() -> {
      writeAnswer(answer, output);
      return false;
    });
    return output.body.toByteArray();
  }

  private static void writeAnswer(PassResult.Answer answer, OutputStream output) {
    try (JsonGenerator json = Json.MAPPER.createGenerator(output)) {
      json.writeStartObject();
      answer.writer().writeFields(json);
      json.writeObjectField("coverage", answer.coverage());
      json.writeEndObject();
    } catch (IOException e) {
      throw e.getCause() instanceof RuntimeException wrapped
          ? wrapped
          : new UncheckedIOException(e);
    }
  }

  /**
   * Counts the body against the memory limit, because a series repeats its breakdown values in each
   * bucket.
   */
  private static final class MeteredOutput extends OutputStream {
    private final ByteArrayBuilder body = new ByteArrayBuilder();
    private final QueryMemoryPool.Reservation memory;

    MeteredOutput(QueryMemoryPool.Reservation memory) {
      this.memory = memory;
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      memory.addBytes(length);
      body.write(bytes, offset, length);
    }
  }
}
