package dev.baton.jobs.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.ThreadEventLoop;
import dev.baton.log.simulation.SimulatedProcess;
import dev.baton.log.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FairSchedulerTest {
  @Test
  void smallEnvironmentDoesNotWaitForQueueOfLargeOne() {
    Simulation simulation = new Simulation(1);
    FairScheduler scheduler = new FairScheduler(List.of(new SimulatedProcess(simulation, "job")));
    List<Integer> finishedIds = new ArrayList<>();
    for (int environmentId : List.of(1, 1, 1, 2, 2, 3)) {
      scheduler.submitTask(environmentId, () -> false, () -> finishedIds.add(environmentId));
    }
    simulation.advanceTime(100);
    assertThat(finishedIds).containsExactly(1, 2, 3, 1, 2, 1);
  }

  @Test
  void unfinishedTaskYieldsItsLoop() throws InterruptedException {
    try (ThreadEventLoop loop = new ThreadEventLoop("worker")) {
      FairScheduler scheduler = new FairScheduler(List.of(loop));
      CountDownLatch finished = new CountDownLatch(2);
      scheduler.submitTask(1, () -> finished.getCount() == 2, finished::countDown);
      scheduler.submitTask(2, () -> false, finished::countDown);
      assertThat(finished.await(30, TimeUnit.SECONDS)).isTrue();
    }
  }
}
