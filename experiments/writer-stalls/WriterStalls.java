import dev.baton.cli.config.NodeFiles;
import dev.baton.cli.deploy.ClusterDirectory;
import dev.baton.cli.local.LocalCluster;
import dev.baton.common.Futures;
import dev.baton.engine.RegisteredSegmentStores;
import dev.baton.log.Batch;
import dev.baton.log.BatchId;
import dev.baton.log.Position;
import dev.baton.log.route.Route;
import dev.baton.logclient.LogClient;
import dev.baton.logclient.protocol.HandoffCommand;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.ClusterAccess;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

static final int PROBE_INTERVAL_MS = 100;
static final int WAVE_SIZE = 32;

final Recorder latenciesMs = new Recorder(3);
final AtomicLong failureCount = new AtomicLong();
LocalCluster cluster;
ClusterAccess access;
LogClient log;
int partitionCount;

/** Arguments: the directory of a new local cluster, batch IDs per window, and the round count. */
void main(String[] arguments) throws Exception {
  Path directory = Path.of(arguments[0]);
  cluster = new LocalCluster(directory);
  // The payloads are not blocks, so no replica or job may read them.
  sendSignal("KILL", List.of("query-1", "query-2", "query-3", "job-1", "job-2"));
  access =
      NodeFiles.load(new ClusterDirectory(directory).getConfigurationFile("job-1"))
          .openConnection(new SimpleMeterRegistry())
          .access();
  log = LogClient.open(access, new RegisteredSegmentStores(access));
  partitionCount = access.awaitSettings().partitionCount();
  fillWindows(Integer.parseInt(arguments[1]));
  Thread.ofPlatform().daemon().start(this::sendProbes);
  Thread.sleep(20_000);
  reportCpu();

  for (int round = 0; round < Integer.parseInt(arguments[2]); round++) {
    String target = round % 2 == 0 ? "green" : "blue";
    latenciesMs.reset();
    reportLatency("steady", 5_000);
    movePartitions(target);
    reportLatency("handoffs between clusters", 3_000);
    int index = findLeaderIndex();
    List<String> zone =
        Stream.of("controller-", "blue-", "green-", "ingest-").map(role -> role + index).toList();
    sendSignal("STOP", zone);
    try {
      reportLatency("leader's zone frozen", 10_000);
    } finally {
      sendSignal("CONT", zone);
    }
    reportLatency("resumed, writers move back", 25_000);
  }
  System.exit(0);
}

CompletableFuture<Position> appendBatch(long index, int payloadBytes) {
  Random random = ThreadLocalRandom.current();
  BatchId id = new BatchId(random.nextLong(), random.nextLong());
  return log.appendBatch(
      (int) (index % partitionCount), new Batch(id, 1, 1, new byte[payloadBytes]), 30_000);
}

void fillWindows(int idCount) throws InterruptedException {
  Semaphore permits = new Semaphore(8_000);
  long batchCount = (long) idCount * partitionCount;
  long startNs = System.nanoTime();
  for (long index = 0; index < batchCount; index++) {
    permits.acquire();
    appendBatch(index, 0).whenComplete((_, _) -> permits.release());
  }
  IO.println(
      "filled at %.0f batches/s".formatted(batchCount * 1e9 / (System.nanoTime() - startNs)));
}

void sendProbes() {
  long startNs = System.nanoTime();
  for (long index = 0; ; index++) {
    long dueNs = startNs + index * PROBE_INTERVAL_MS * 1_000_000 / partitionCount;
    LockSupport.parkNanos(dueNs - System.nanoTime());
    appendBatch(index, 1_000)
        .whenComplete((_, failure) -> {
          latenciesMs.recordValue(Math.max(0, System.nanoTime() - dueNs) / 1_000_000);
          failureCount.addAndGet(failure == null ? 0 : 1);
        });
  }
}

void movePartitions(String target) {
  access.awaitTable(Tables.ROUTES).listValues().stream()
      .gather(Gatherers.windowFixed(WAVE_SIZE))
      .map(wave -> wave.stream().map(route -> sendHandoff(route, target)).toList())
      .forEach(handoffs -> Futures.collectAll(handoffs).join());
}

CompletableFuture<Integer> sendHandoff(Route route, String target) {
  var writer = access.awaitTable(Tables.NODES).getValue(route.currentSegment().writer());
  var command = new HandoffCommand(route.partition(), target, List.of());
  return access
      .rpc()
      .call(writer.orElseThrow().rpcEndpoint(), HandoffCommand.METHOD, command, 30_000);
}

int findLeaderIndex() throws IOException {
  for (int index = 1; index <= 3; index++) {
    String url =
        access.awaitTable(Tables.NODES).getValue("controller-" + index).orElseThrow().url();
    try (InputStream metrics = URI.create(url + "/metrics").toURL().openStream()) {
      if (new String(metrics.readAllBytes(), StandardCharsets.UTF_8)
          .contains("baton_control_leader 1")) {
        return index;
      }
    }
  }
  throw new IllegalStateException("no controller leads");
}

void sendSignal(String signal, List<String> nodeNames) throws Exception {
  StringBuilder command = new StringBuilder("kill -" + signal);
  for (String name : nodeNames) {
    cluster.findProcess(name).ifPresent(process -> command.append(' ').append(process.pid()));
  }
  new ProcessBuilder("sh", "-c", command.toString()).start().waitFor();
}

void reportLatency(String phase, long durationMs) throws InterruptedException {
  Thread.sleep(durationMs);
  Histogram histogram = latenciesMs.getIntervalHistogram();
  IO.println(
      "%s %-28s p50 %4d  p99 %5d  max %5d ms  failed %d"
          .formatted(
              LocalTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.MILLIS),
              phase,
              histogram.getValueAtPercentile(50),
              histogram.getValueAtPercentile(99),
              histogram.getMaxValue(),
              failureCount.getAndSet(0)));
}

void reportCpu() throws Exception {
  long durationMs = 15_000;
  long ingestStartMs = readCpuMs("ingest-");
  long logStartMs = readCpuMs("blue-");
  latenciesMs.reset();
  reportLatency("steady", durationMs);
  IO.println(
      "busy cores: ingest %.2f, log %.2f"
          .formatted(
              (readCpuMs("ingest-") - ingestStartMs) / (double) durationMs,
              (readCpuMs("blue-") - logStartMs) / (double) durationMs));
}

long readCpuMs(String namePrefix) throws IOException {
  long totalMs = 0;
  for (int index = 1; index <= 3; index++) {
    ProcessHandle process = cluster.findProcess(namePrefix + index).orElseThrow();
    totalMs += process.info().totalCpuDuration().orElseThrow().toMillis();
  }
  return totalMs;
}
