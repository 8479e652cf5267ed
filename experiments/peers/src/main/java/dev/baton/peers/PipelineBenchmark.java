package dev.baton.peers;

import dev.baton.bench.load.LoadGenerator;
import dev.baton.bench.load.LoadPlan;
import dev.baton.bench.load.LoadResult;
import dev.baton.bench.load.LoadSource;
import dev.baton.bench.workload.Workload;
import dev.baton.bench.workload.WorkloadModel;
import dev.baton.client.ClusterClient;
import dev.baton.client.ClusterFile;
import dev.baton.common.Json;
import dev.baton.common.TestPorts;
import dev.baton.verify.api.Deadline;
import dev.baton.verify.history.TestEnvironment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * CPU per event of three collectors, Kafka, two ClickHouse stores and two consumers, under the load
 * generator and the method of {@code baton bench --workload uniform}. Arguments: events per second,
 * and the workload's seed.
 */
final class PipelineBenchmark {
  static final String TOPIC = "spans";

  /** Saves CPU time, and keeps acks under the 250 ms gate. */
  static final int BATCH_DELAY_MS = 40;

  private static final int FROM_SECOND = 30;
  private static final int TO_SECOND = 60;

  /** Readers that end later have done too much of their work outside the measured interval. */
  private static final double MAX_DRAIN_SECONDS = 5;

  private record Report(
      long seed,
      long eventsPerSecond,
      double cpuUsPerEvent,
      Map<String, Double> cpuUsPerEventByStage,
      double ackP99Ms,
      double drainSeconds) {}

  private final Map<String, List<ProcessHandle>> stages = new LinkedHashMap<>();
  private final List<Process> readers = new ArrayList<>();

  static void main(String[] arguments) throws Exception {
    long rate = arguments.length > 0 ? Long.parseLong(arguments[0]) : 200_000;
    WorkloadModel model =
        arguments.length > 1
            ? new WorkloadModel(Workload.UNIFORM, Long.parseLong(arguments[1]))
            : new WorkloadModel(Workload.UNIFORM);
    IO.println(Json.MAPPER.writeValueAsString(new PipelineBenchmark().runBenchmark(rate, model)));
    System.exit(0);
  }

  private Report runBenchmark(long rate, WorkloadModel model) throws Exception {
    TestEnvironment environment = new TestEnvironment("uniform", List.of(), "unused", "unused");
    LoadPlan plan =
        new LoadPlan(
            Workload.UNIFORM,
            model.getSeed(),
            List.of(environment),
            Set.of(),
            rate,
            FROM_SECOND * 2 / 3,
            0,
            1);
    LoadGenerator generator = new LoadGenerator(startPipeline(), model, plan);
    long originNs = System.nanoTime() + LoadSource.LEAD_TIME.toNanos();
    generator.startLoad();
    Map<String, Long> startCpuNs = readCpuNsAt(originNs, FROM_SECOND);
    Map<String, Long> endCpuNs = readCpuNsAt(originNs, TO_SECOND);
    generator.stopLoad();
    LoadResult load = generator.awaitResult();
    double drainSeconds = verifyReaders(load);

    long eventCount =
        IntStream.range(FROM_SECOND, TO_SECOND)
            .mapToLong(second -> load.ackedBySecond().getOrDefault(second, 0L))
            .sum();
    Map<String, Double> cpuUsByStage = new LinkedHashMap<>();
    endCpuNs.forEach((stage, cpuNs) ->
        cpuUsByStage.put(stage, Math.floorDiv(cpuNs - startCpuNs.get(stage), eventCount) / 1e3));
    return new Report(
        model.getSeed(),
        eventCount / (TO_SECOND - FROM_SECOND),
        cpuUsByStage.values().stream().mapToLong(cpuUs -> Math.round(cpuUs * 1e3)).sum() / 1e3,
        cpuUsByStage,
        load.ackLatency().getPercentileMs(99, FROM_SECOND, TO_SECOND),
        drainSeconds);
  }

  /** Returns the collectors as the ingest nodes of a cluster. */
  private ClusterClient startPipeline() throws Exception {
    KafkaCluster kafka = KafkaCluster.start("kafka", BATCH_DELAY_MS);
    stages.put("broker", ProcessHandle.current().children().toList());
    kafka.createTopic(TOPIC);
    for (String stage : List.of("store", "store", "consumer", "consumer")) {
      readers.add(startNode(stage, TopicReader.class, kafka, stage + "-" + readers.size() + "-"));
    }
    List<Process> nodes = new ArrayList<>(readers);
    List<ClusterFile.Node> collectors = new ArrayList<>();
    for (String zone : List.of("a", "b", "c")) {
      int port = TestPorts.reservePort();
      nodes.add(startNode("collector", Collector.class, kafka, Integer.toString(port)));
      collectors.add(
          new ClusterFile.Node(
              zone, ClusterFile.INGEST, zone, null, null, "http://127.0.0.1:" + port, null));
    }
    for (Process node : nodes) {
      if (!"ready".equals(node.inputReader().readLine())) {
        throw new IllegalStateException("process " + node.pid() + " did not start");
      }
    }
    return ClusterClient.openCluster(new ClusterFile("unused", 1, collectors, null), null);
  }

  private Process startNode(String stage, Class<?> mainClass, KafkaCluster kafka, String argument)
      throws IOException {
    Process node = Processes.startJava(mainClass.getName(), kafka.address(), argument);
    stages.computeIfAbsent(stage, _ -> new ArrayList<>()).add(node.toHandle());
    return node;
  }

  /** Requires each reader to have exactly the acked events, and returns how long that took. */
  private double verifyReaders(LoadResult load) throws IOException {
    long startNs = System.nanoTime();
    for (Process reader : readers) {
      reader.outputWriter().append(load.counts().batchCount() + "\n").flush();
    }
    long expected = load.digests().getFirst().fingerprintSum();
    for (Process reader : readers) {
      long actual = Long.parseLong(reader.inputReader().readLine());
      if (actual != expected || load.counts().failedCount() > 0) {
        throw new IllegalStateException(
            "a reader's fingerprint sum is %d, expected %d; %s"
                .formatted(actual, expected, load.counts()));
      }
    }
    double drainSeconds = (System.nanoTime() - startNs) / 1e9;
    if (drainSeconds > MAX_DRAIN_SECONDS) {
      throw new IllegalStateException(
          "the readers ended " + drainSeconds + " s after the last ack; lower the rate");
    }
    return drainSeconds;
  }

  private Map<String, Long> readCpuNsAt(long originNs, int second) {
    new Deadline(originNs + TimeUnit.SECONDS.toNanos(second)).sleepUntilExpired();
    Map<String, Long> cpuNs = new LinkedHashMap<>();
    stages.forEach((name, processes) ->
        cpuNs.put(name, processes.stream().mapToLong(Processes::readCpuNs).sum()));
    return cpuNs;
  }
}
