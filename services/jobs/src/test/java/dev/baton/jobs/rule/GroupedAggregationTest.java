package dev.baton.jobs.rule;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.block.Block;
import dev.baton.block.BlockBuilder;
import dev.baton.jobs.TestEvents;
import dev.baton.jobs.TestEvents.Request;
import dev.baton.log.simulation.Simulation;
import dev.baton.scan.Calculation;
import dev.baton.scan.CalculationOperator;
import dev.baton.scan.Filter;
import dev.baton.scan.FilterCombination;
import dev.baton.scan.FilterOperator;
import dev.baton.scan.RowSelection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GroupedAggregationTest {
  private static final Measurement MEASUREMENT =
      new Measurement(
          new Measurement.Selection("api", List.of(), FilterCombination.AND),
          null,
          List.of(
              Calculation.COUNT,
              new Calculation(
                  CalculationOperator.MAX,
                  "duration_ms",
                  null,
                  List.of(new Filter("duration_ms", FilterOperator.LESS, 50)),
                  null)),
          List.of("status"));

  @Test
  void nullValueIsInTheNullGroupUnlikeItsText() {
    assertThat(readJsonAndTextKeys("null", true)).containsExactly("[null]", "[\"null\"]");
    assertThat(readJsonAndTextKeys("null", false)).containsExactly("[null]", "[\"null\"]");
  }

  @Test
  void arrayDiffersFromItsTextExceptInAnOlderRule() {
    assertThat(readJsonAndTextKeys("[1]", true)).doesNotHaveDuplicates();
    assertThat(readJsonAndTextKeys("[1]", false)).containsOnly("[\"[1]\"]");
  }

  private static String[] readJsonAndTextKeys(String json, boolean tagsJson) {
    byte[] value = json.getBytes(UTF_8);
    BlockBuilder builder = new BlockBuilder();
    builder.setDataset(value, 0, value.length);
    builder.beginRow();
    int field = builder.resolveField("status".getBytes(UTF_8));
    builder.putJson(field, value, 0, value.length);
    builder.endRow();
    builder.beginRow();
    builder.putString(field, value, 0, value.length);
    builder.endRow();
    Block block = Block.open(builder.build());
    RowSelection rows = new RowSelection();
    rows.selectAll(block);

    return GroupKeys.readKeys(block, rows, List.of("status"), tagsJson);
  }

  @Test
  void retainedGroupsAgreeWithEvaluationOfEachEvent() {
    Simulation.runSeeds(
        40,
        simulation -> {
          SplittableRandom random = simulation.random();
          int groupCount = simulation.drawElement(List.of(3, 1_000, 1_001, 30_000));
          PartialAggregate sum = new PartialAggregate(MEASUREMENT);
          SortedMap<String, List<Request>> expected = new TreeMap<>();
          for (int batch = 0; batch < 3; batch++) {
            List<Request> requests =
                Stream.generate(() ->
                        new Request(
                            random.nextInt(5) == 0 ? "web" : "api",
                            random.nextInt(groupCount),
                            random.nextDouble(100),
                            random.nextInt(1, 4)))
                    .limit(random.nextInt(100, 20_000))
                    .toList();
            requests.stream()
                .filter(request -> request.dataset().equals("api"))
                .forEach(request ->
                    expected
                        .computeIfAbsent("[" + request.status() + "]", _ -> new ArrayList<>())
                        .add(request));
            PartialAggregate[] subtotals = new PartialAggregate[1];
            new MeasurementPlan(new TreeMap<>(Map.of(1L, MEASUREMENT)))
                .measureBlock(
                    Block.open(TestEvents.createBatch(random, 1, requests).payload()),
                    _ -> true,
                    new RowSelection(),
                    subtotals,
                    _ -> {});
            sum.addSubtotal(subtotals[0].toSubtotal());
          }
          assertThat(List.copyOf(sum.listKeys()))
              .isEqualTo(expected.keySet().stream().limit(1_000).toList());
          assertThat(sum.getProblem() != null).isEqualTo(expected.size() > 1_000);
          for (String key : sum.listKeys()) {
            assertThat(sum.getValue(key, 0))
                .isEqualTo(expected.get(key).stream().mapToLong(Request::sampleRate).sum());
            assertThat(sum.getValue(key, 1))
                .isEqualTo(
                    expected.get(key).stream()
                        .map(Request::durationMs)
                        .filter(value -> value < 50)
                        .max(Double::compare)
                        .orElse(null));
          }
        });
  }
}
