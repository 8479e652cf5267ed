package dev.baton.bench;

import dev.baton.bench.load.LoadResult;
import dev.baton.verify.history.TestEnvironment;
import java.time.Duration;
import java.util.List;

/** Receives the progress of a run, from any thread. */
public interface BenchmarkListener {
  /** Announces a step, or reports a {@link Delay}. */
  void onMessage(String message);

  /** Receives the workload's environments, largest first. */
  default void onEnvironments(List<TestEnvironment> environments) {}

  /** Is called once the switch has completed. The load continues until it returns. */
  default void onSwitchCompleted() {}

  /** Is called several times a second while the load runs. */
  default void onProgress(Progress progress) {}

  /** {@code load} is that of generators in this process. */
  record Progress(
      Duration elapsed,
      LoadResult.Counts load,
      long queryCount,
      int movedCount,
      int partitionCount) {}
}
