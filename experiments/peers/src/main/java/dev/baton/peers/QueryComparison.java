package dev.baton.peers;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Loads the same events into each store, and times the same queries alternately. Arguments: event
 * count, then store names.
 */
final class QueryComparison {
  private static final int TIMED_RUN_COUNT = 5;
  private static final long WARM_UP_NS = 3_000_000_000L;

  private QueryComparison() {}

  static void main(String[] arguments) throws Exception {
    long requestCount =
        (arguments.length > 0 ? Long.parseLong(arguments[0]) : 10_000_000) / EventSource.BATCH_SIZE;
    List<String> names =
        arguments.length > 1
            ? List.of(arguments).subList(1, arguments.length)
            : List.of("baton", "clickhouse", "duckdb");
    EventSource events = new EventSource();
    System.out.printf(
        "Seed %d%n%n| Store | Ingest CPU, us per event | Disk bytes per event |%n| --- | --- | --- |%n",
        events.seed);
    List<ColumnStore> stores = new ArrayList<>();
    for (String name : names) {
      stores.add(openStore(name, Processes.DATA_DIRECTORY.resolve(name), events));
      loadStore(stores.getLast(), events, requestCount);
    }
    System.out.printf(
        "%n| Query: median (worst) / mean CPU, ms | %s |%n|%s%n",
        stores.stream().map(Object::toString).collect(Collectors.joining(" | ")),
        " --- |".repeat(stores.size() + 1));
    for (BenchmarkQuery query : BenchmarkQuery.listQueries(events, requestCount)) {
      timeQuery(stores, query);
    }
    System.exit(0);
  }

  static ColumnStore openStore(String name, Path directory, EventSource events) throws Exception {
    return switch (name) {
      case "baton" -> new BatonStore(directory);
      case "clickhouse" -> new ClickHouseStore(directory, SpanRows.inferSchema(events), "ZSTD(1)");
      case "duckdb" -> new DuckDbStore(directory, SpanRows.inferSchema(events));
      default ->
          throw new IllegalArgumentException(
              "store \"" + name + "\" is not baton, clickhouse or duckdb");
    };
  }

  /** Measures from uncompressed OTLP bytes to merged files, without the generator's time. */
  private static void loadStore(ColumnStore store, EventSource events, long requestCount)
      throws Exception {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long excludedNs = Processes.readCpuNs(ProcessHandle.current());
    for (long index = 0; index < requestCount; index++) {
      long startNs = threads.getCurrentThreadCpuTime();
      byte[] body = events.generateRequest(index, false);
      excludedNs += threads.getCurrentThreadCpuTime() - startNs;
      store.insertRequest(body);
    }
    store.flushRows();
    Processes.waitUntilIdle();
    double eventCount = requestCount * EventSource.BATCH_SIZE;
    System.out.printf(
        "| %s | %.1f | %.0f |%n",
        store,
        (Processes.readCpuNs(ProcessHandle.current()) - excludedNs) / 1e3 / eventCount,
        store.measureDiskBytes() / eventCount);
  }

  private static void timeQuery(List<ColumnStore> stores, BenchmarkQuery query) throws Exception {
    Set<Long> answers = new HashSet<>();
    for (ColumnStore store : stores) {
      for (long startNs = System.nanoTime(); System.nanoTime() - startNs < WARM_UP_NS; ) {
        answers.add(store.runQuery(query));
      }
    }
    double[][] durationsMs = new double[stores.size()][TIMED_RUN_COUNT];
    long[] cpuNs = new long[stores.size()];
    for (int run = 0; run < TIMED_RUN_COUNT; run++) {
      for (int index = 0; index < stores.size(); index++) {
        cpuNs[index] -= stores.get(index).readCpuNs();
        long startNs = System.nanoTime();
        answers.add(stores.get(index).runQuery(query));
        durationsMs[index][run] = (System.nanoTime() - startNs) / 1e6;
        cpuNs[index] += stores.get(index).readCpuNs();
      }
    }
    if (answers.size() != 1) {
      throw new IllegalStateException(query.name() + " has different answers: " + answers);
    }
    System.out.print("| " + query.name());
    for (int index = 0; index < stores.size(); index++) {
      double[] runs = durationsMs[index];
      Arrays.sort(runs);
      System.out.printf(
          " | %,.0f (%,.0f) / %,.0f",
          runs[runs.length / 2], runs[runs.length - 1], cpuNs[index] / 1e6 / runs.length);
    }
    System.out.println(" |");
  }
}
