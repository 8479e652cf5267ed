package dev.baton.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CallerRunsLoopTest {
  private static final int TASK_COUNT = 200_000;

  private int runCount;

  @Test
  void runsEveryTaskOnceAndOneAtATime() throws Exception {
    try (ThreadEventLoop timers = new ThreadEventLoop("timers")) {
      CallerRunsLoop loop = new CallerRunsLoop(timers);
      IntStream.range(0, TASK_COUNT).parallel().forEach(_ -> loop.execute(() -> runCount++));

      assertThat(CompletableFuture.supplyAsync(() -> runCount, loop).get(30, TimeUnit.SECONDS))
          .isEqualTo(TASK_COUNT);
    }
  }

  @Test
  void runsANestedTaskAfterTheCurrentOne() {
    try (ThreadEventLoop timers = new ThreadEventLoop("timers")) {
      CallerRunsLoop loop = new CallerRunsLoop(timers);
      List<String> order = new ArrayList<>();
      loop.execute(() -> {
        loop.execute(() -> order.add("nested"));
        order.add("outer");
      });

      assertThat(order).containsExactly("outer", "nested");
    }
  }
}
