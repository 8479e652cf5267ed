package dev.baton.query.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.Futures;
import dev.baton.common.InvalidInputException;
import dev.baton.common.UnavailableException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class QuerySchedulerTest {
  @Test
  void smallQueryCompletesWhileLargeOneOccupiesTheOnlyThread() throws Exception {
    try (QueryScheduler scheduler = new QueryScheduler(1)) {
      QueryScheduler.TaskGroup large = scheduler.createGroup();
      CompletableFuture<Void> endless = large.submitTask(_ -> true);
      scheduler.createGroup().submitTask(_ -> false).get(30, TimeUnit.SECONDS);
      assertThat(endless).isNotDone();
      large.cancelTasks(new UnavailableException("time limit"));
      assertThatThrownBy(() -> Futures.awaitResult(endless)).hasMessage("time limit");
    }
  }

  @Test
  void failureOfOneTaskEndsItsGroup() {
    try (QueryScheduler scheduler = new QueryScheduler(2)) {
      QueryScheduler.TaskGroup group = scheduler.createGroup();
      CompletableFuture<Void> endless = group.submitTask(_ -> true);
      group.submitTask(_ -> {
        throw new InvalidInputException("memory limit");
      });
      assertThatThrownBy(() -> Futures.awaitResult(endless)).hasMessage("memory limit");
    }
  }
}
