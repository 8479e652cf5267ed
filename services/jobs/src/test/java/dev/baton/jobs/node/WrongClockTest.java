package dev.baton.jobs.node;

import static dev.baton.jobs.node.SimulatedJobCluster.NODE_NAMES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.ExpectedFailure;
import dev.baton.jobs.rule.SloSpec;
import dev.baton.log.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An SLO with a period of one day has 1,000 events when wall clocks jump. */
class WrongClockTest {
  private static final long JUMP_MS = Duration.ofDays(2).toMillis();

  private final Simulation simulation = new Simulation(1);
  private final SimulatedJobCluster cluster = new SimulatedJobCluster(simulation);

  @BeforeEach
  void countEvents() {
    cluster.putRule("slo", SloSpec.class, TestRules.formatSlo().replace("366", "1"));
    cluster.waitUntilActive("slo");
    cluster.sendEvents(0, 1_000, 200);
    simulation.advanceTime(5_000);
  }

  @Test
  void oneZoneExpiresNothingEvenIfItsJobNodeStartsWithTheWrongClock() {
    cluster.logServer.shiftWallClock(JUMP_MS);
    cluster.restartNode("job-1");
    cluster.getProcess("job-1").shiftWallClock(JUMP_MS);
    simulation.advanceTime(Duration.ofMinutes(70).toMillis());

    assertThat(readCount()).isEqualTo(1_000);
  }

  @Test
  void aJumpOfAllClocksIsReportedAndExpiresNothingIfItIsCorrected() {
    cluster.shiftAllWallClocks(JUMP_MS);
    simulation.advanceTime(Duration.ofMinutes(50).toMillis());
    assertThat(readCount()).isEqualTo(1_000);
    assertThat(cluster.listConditions())
        .hasSameSizeAs(NODE_NAMES)
        .allMatch(message -> message.contains("clocks"));

    cluster.shiftAllWallClocks(-JUMP_MS);
    simulation.advanceTime(Duration.ofMinutes(20).toMillis());
    assertThat(readCount()).isEqualTo(1_000);
    assertThat(cluster.listConditions()).isEmpty();
  }

  @Test
  void aJumpOfAllClocksCountsAfterAnHour() {
    cluster.shiftAllWallClocks(JUMP_MS);
    simulation.advanceTime(Duration.ofMinutes(61).toMillis());

    assertThat(readCount()).isZero();
    assertThat(cluster.listConditions()).isEmpty();
  }

  private long readCount() {
    return cluster.readStatus("job-1", "slo").orElseThrow().eventCount();
  }

  @Test
  void nodeThatRestartsDuringAJumpFollowsTheRunningNodes() {
    cluster.shiftAllWallClocks(JUMP_MS);
    simulation.advanceTime(20_000);
    cluster.restartNode("job-3");
    simulation.advanceTime(60_000);
    assertThat(readCount()).isEqualTo(1_000);

    NODE_NAMES.forEach(cluster::restartNode);
    simulation.advanceTime(10_000);
    assertThat(readCount()).isZero();
  }

  @Test
  @ExpectedFailure(bug = "jobs-3", message = "events of the period after the correction")
  void countsSurviveARestartOfAllNodesDuringAJump() {
    cluster.skipTime(JUMP_MS);
    simulation.advanceTime(20_000);
    cluster.skipTime(-JUMP_MS);
    simulation.advanceTime(20_000);

    assertThat(readCount()).as("events of the period after the correction").isEqualTo(1_000);
  }

  @Test
  void rollingRestartDuringAJumpExpiresNothing() {
    cluster.shiftAllWallClocks(JUMP_MS);
    simulation.advanceTime(20_000);
    cluster.restartNode("job-1");
    assertThat(simulation.advanceUntil(30_000, () -> cluster.isReady("job-1"))).isTrue();
    cluster.getProcess("job-2").crash();
    cluster.getProcess("job-3").crash();
    simulation.advanceTime(60_000);

    assertThat(readCount()).isEqualTo(1_000);
  }
}
