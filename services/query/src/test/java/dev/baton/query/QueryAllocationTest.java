package dev.baton.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import com.sun.management.ThreadMXBean;
import dev.baton.common.Json;
import dev.baton.query.collector.Collector;
import dev.baton.query.collector.PassResult;
import dev.baton.query.collector.ScanPlan;
import dev.baton.query.limits.MeteredOutput;
import dev.baton.query.limits.TaskMemory;
import dev.baton.query.protocol.ShardOperation;
import dev.baton.query.spec.EventScope;
import dev.baton.query.spec.Grouping;
import dev.baton.query.spec.Order;
import dev.baton.query.spec.Ranking;
import dev.baton.query.spec.TimeRange;
import dev.baton.replica.StoredBlock;
import dev.baton.scan.Calculation;
import dev.baton.scan.CalculationOperator;
import dev.baton.scan.Filter;
import dev.baton.scan.FilterOperator;
import dev.baton.scan.RowSelection;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Memory that no pool meters must stay small. Measures the allocations of the test's thread. */
final class QueryAllocationTest {
  private static final EventScope SCOPE = EventScope.matchingAll("api", TimeRange.ALL);

  @Test
  void rankingCopiesNoBreakdownValue() {
    String longValue = "x".repeat(100_000);
    Grouping grouping =
        new Grouping(List.of(Calculation.COUNT), List.of("config", "id"), 0, false, null);
    Ranking ranking =
        new Ranking(List.of(), List.of(new Order(null, "config", Order.Direction.ASCENDING)), 1);
    Collector collector =
        scanBlock(
            ScanPlan.ofOperation(new ShardOperation.Aggregation(SCOPE, grouping, ranking, true)),
            storeEvents(1000, id -> Map.of("config", longValue, "id", (long) id)));
    PassResult.Answer answer = (PassResult.Answer) collector.finishPass(List.of());

    long allocatedBytes =
        measureSecondRun(() ->
            MeteredOutput.collectBytes(
                _ -> {},
                output -> {
                  try (JsonGenerator json = Json.MAPPER.createGenerator(output)) {
                    json.writeStartObject();
                    answer.writer().writeFields(json);
                  }
                }));

    assertThat(allocatedBytes).isLessThan(50L * longValue.length());
  }

  @Test
  void workersShareTheCompiledFiltersOfCalculations() {
    List<String> ids =
        IntStream.range(0xa0000, 0xa0000 + 10_000).mapToObj(Integer::toHexString).toList();
    Filter filter = new Filter("trace.trace_id", FilterOperator.IN, ids);
    Calculation count =
        new Calculation(CalculationOperator.COUNT, null, "n", List.of(filter), null);
    Grouping grouping = new Grouping(List.of(count), List.of(), 0, false, null);
    ScanPlan plan =
        ScanPlan.ofOperation(
            new ShardOperation.Aggregation(
                SCOPE, grouping, new Ranking(List.of(), List.of(), 1), true));
    StoredBlock block = storeEvents(2, _ -> Map.of("trace.trace_id", "a0000"));

    assertThat(measureSecondRun(() -> scanBlock(plan, block)))
        .isLessThan(filter.estimateBytes() / 20);
  }

  /** The first run loads classes, and initializes what runs share. */
  private static long measureSecondRun(Runnable action) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    action.run();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    action.run();
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }

  private static Collector scanBlock(ScanPlan plan, StoredBlock block) {
    Collector collector = plan.collectorFactory().apply(new TaskMemory(_ -> {}));
    collector.addBlock(0, block, new RowSelection());
    return collector;
  }

  private static StoredBlock storeEvents(int eventCount, IntFunction<Map<String, Object>> fields) {
    InMemoryShards shards = new InMemoryShards();
    shards.appendBlock(
        0,
        1,
        TestEvent.encodeBlock(
            IntStream.range(0, eventCount)
                .mapToObj(id -> new TestEvent("api", 0, 1, fields.apply(id)))
                .toList()));
    return shards.acquireSnapshot(0).listBlocks(1, 0, 0, 0).iterator().next();
  }
}
