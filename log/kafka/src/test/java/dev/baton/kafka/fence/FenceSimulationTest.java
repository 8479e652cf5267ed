package dev.baton.kafka.fence;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.log.segment.SegmentId;
import dev.baton.log.simulation.Simulation;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Drives the production fence classes over a log that loses, delays, reorders and duplicates
 * appends.
 */
class FenceSimulationTest {
  @Test
  void confirmedRecordsSurviveAndAllFencesAgree() {
    Map<String, LongAdder> outcomes = new ConcurrentHashMap<>();
    Simulation.runSeeds(
        20_000,
        simulation -> {
          FaultyLog log = new FaultyLog(simulation);
          List<SimulatedSegment> segments =
              IntStream.range(0, simulation.random().nextInt(1, 4))
                  .mapToObj(index ->
                      new SimulatedSegment(simulation, log, new SegmentId(0, 1 + index / 2, index)))
                  .toList();
          simulation.advanceTime(1_000);
          log.stopFaults();
          segments.forEach(SimulatedSegment::fenceSegment);
          simulation.advanceTime(5_000);
          segments.forEach(segment ->
              outcomes
                  .computeIfAbsent(segment.checkInvariants(), _ -> new LongAdder())
                  .increment());
        });
    if (System.getProperty("simulation.seed") == null) {
      assertThat(outcomes)
          .containsKeys("empty", "ends at the last ack", "keeps records without an ack");
    }
  }
}
