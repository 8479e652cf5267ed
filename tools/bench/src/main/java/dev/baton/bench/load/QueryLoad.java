package dev.baton.bench.load;

import dev.baton.bench.workload.GeneratedQuery;
import dev.baton.bench.workload.WorkloadModel;
import dev.baton.client.ApiException;
import dev.baton.common.Service;
import dev.baton.common.UnavailableException;
import dev.baton.verify.api.Deadline;
import dev.baton.verify.api.NodePool;
import dev.baton.verify.api.TaskGroup;
import dev.baton.verify.history.TestEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Sends a workload's queries in an open loop, timed from the scheduled send to the answer. */
public final class QueryLoad implements Service {
  private static final Duration QUERY_TIMEOUT = Duration.ofMinutes(1);

  private final WorkloadModel model;
  private final List<TestEnvironment> environments;
  private final NodePool queryNodes;
  private final long originNs;
  private final TaskGroup scheduler = new TaskGroup();
  private final TaskGroup queries = new TaskGroup();
  private final Timeline latency = new Timeline();
  private final AtomicLong answeredCount = new AtomicLong();
  private final AtomicLong failedCount = new AtomicLong();
  private final AtomicReference<@Nullable String> firstFailure = new AtomicReference<>();

  /**
   * A failed query is one with a non-retryable status, or with no answer within a minute. Its
   * latency counts as that minute.
   */
  public record Result(
      Timeline latency, long answeredCount, long failedCount, @Nullable String firstFailure) {}

  /** Starts at {@code originNs} of {@link System#nanoTime}. */
  public QueryLoad(
      WorkloadModel model, List<TestEnvironment> environments, NodePool queryNodes, long originNs) {
    this.model = model;
    this.environments = environments;
    this.queryNodes = queryNodes;
    this.originNs = originNs;
    if (model.getWorkload().queriesPerSecond() > 0) {
      scheduler.startTask(this::scheduleQueries);
    }
  }

  public long getAnsweredCount() {
    return answeredCount.get();
  }

  public Result finishQueries() {
    scheduler.close();
    Deadline deadline = Deadline.after(QUERY_TIMEOUT.multipliedBy(2));
    scheduler.awaitIdle(deadline);
    queries.awaitIdle(deadline);
    return new Result(latency, answeredCount.get(), failedCount.get(), firstFailure.get());
  }

  @Override
  public void close() {
    scheduler.close();
    queries.close();
  }

  private void scheduleQueries() {
    SplittableRandom random = new SplittableRandom();
    for (long nextNs = 0;
        !Thread.currentThread().isInterrupted();
        nextNs +=
            (long) (random.nextExponential() * 1e9 / model.getWorkload().queriesPerSecond())) {
      long dueNs = nextNs;
      GeneratedQuery query = GeneratedQuery.drawQuery(model, random);
      new Deadline(originNs + dueNs).sleepUntilExpired();
      queries.startTask(() -> runQuery(query, dueNs));
    }
  }

  private void runQuery(GeneratedQuery query, long dueNs) {
    TestEnvironment environment = environments.get(query.environmentIndex());
    try {
      Deadline.after(QUERY_TIMEOUT)
          .retryCall(() ->
              queryNodes
                  .connectNext(environment)
                  .withTimeout(QUERY_TIMEOUT)
                  .postIdempotent(query.path(), query.specification()));
      latency.addSample(dueNs, System.nanoTime() - originNs);
      answeredCount.incrementAndGet();
    } catch (ApiException | UnavailableException e) {
      latency.addSample(dueNs, dueNs + QUERY_TIMEOUT.toNanos());
      failedCount.incrementAndGet();
      firstFailure.compareAndSet(
          null, environment + ": " + query.specification() + ": " + e.getMessage());
    }
  }
}
