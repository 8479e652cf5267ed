import dev.baton.bench.event.EventGenerator;
import dev.baton.bench.event.ServiceSchema;
import dev.baton.bench.event.Signal;
import dev.baton.bench.event.WireFormat;
import dev.baton.client.ClusterClient;
import dev.baton.client.ClusterFile;
import dev.baton.verify.api.Administration;
import dev.baton.verify.api.Deadline;
import dev.baton.verify.history.LogPosition;
import dev.baton.verify.history.TestEnvironment;

// Loads one ingest node from one environment, and times the requests of another. See README.md.

final AtomicLong requestCount = new AtomicLong();
final Map<Integer, LogPosition> lastAcks = new ConcurrentHashMap<>();
URI url;
long endNs;

record Tenant(
    TestEnvironment environment,
    int batchSize,
    List<byte[]> bodies,
    Map<Integer, Queue<Double>> latenciesByStatus) {}

void main(String[] arguments) throws Exception {
  ClusterClient cluster = ClusterClient.openDirectory(Path.of(arguments[0]));
  url = URI.create(cluster.file().getNode(arguments[1]).url());
  int connectionCount = Integer.parseInt(arguments[2]);
  long intervalMs = Long.parseLong(arguments[4]);
  int seconds = Integer.parseInt(arguments[5]);
  Tenant heavy = createTenant(cluster, "heavy", Integer.parseInt(arguments[3]));
  Tenant light = createTenant(cluster, "light", 10);
  endNs = System.nanoTime() + seconds * 1_000_000_000L;
  List<Callable<Void>> connections =
      new ArrayList<>(Collections.nCopies(10, () -> runConnection(light, 200)));
  connections.addAll(Collections.nCopies(connectionCount, () -> runConnection(heavy, intervalMs)));
  try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
    for (Future<Void> outcome : threads.invokeAll(connections)) {
      outcome.get();
    }
  }

  for (Tenant tenant : List.of(heavy, light)) {
    reportTenant(cluster, tenant, seconds);
  }
}

Tenant createTenant(ClusterClient cluster, String name, int batchSize) {
  var request =
      new Administration.EnvironmentRequest(Administration.generateRunName(name), 8, null);
  var generator = new EventGenerator(System.nanoTime());
  var services = ServiceSchema.createServices(10, 45, System.nanoTime());
  var shape = new EventGenerator.BatchShape(WireFormat.OTLP_HTTP, Signal.SPANS, batchSize, true);
  List<byte[]> bodies =
      IntStream.range(0, 200)
          .mapToObj(id -> generator.generateBatch(id, services, shape, Instant.now()).body())
          .toList();
  return new Tenant(
      new Administration(cluster).createEnvironments(List.of(request)).getFirst(),
      batchSize,
      bodies,
      new ConcurrentSkipListMap<>());
}

/** Sends a request {@code intervalMs} after each response, or one second after a refusal. */
Void runConnection(Tenant tenant, long intervalMs) throws IOException, InterruptedException {
  Thread.sleep(ThreadLocalRandom.current().nextLong(Math.max(500, intervalMs)));
  try (Socket socket = new Socket(url.getHost(), url.getPort())) {
    socket.setTcpNoDelay(true);
    var input =
        new BufferedReader(
            new InputStreamReader(socket.getInputStream(), StandardCharsets.ISO_8859_1), 512);
    while (System.nanoTime() < endNs) {
      long id = requestCount.incrementAndGet();
      byte[] body = tenant.bodies().get((int) (id % tenant.bodies().size()));
      String head =
          String.join(
              "\r\n",
              "POST /v1/traces HTTP/1.1",
              "Content-Type: application/x-protobuf",
              "Content-Encoding: gzip",
              "X-Honeycomb-Team: " + tenant.environment().ingestKey(),
              "Idempotency-Key: " + id,
              "Content-Length: " + body.length,
              "",
              "");
      long startNs = System.nanoTime();
      socket
          .getOutputStream()
          .write(
              ByteBuffer.allocate(head.length() + body.length)
                  .put(head.getBytes(StandardCharsets.UTF_8))
                  .put(body)
                  .array());
      int status = readResponse(input);
      tenant
          .latenciesByStatus()
          .computeIfAbsent(status, _ -> new ConcurrentLinkedQueue<>())
          .add((System.nanoTime() - startNs) / 1e6);
      Thread.sleep(status == 200 ? intervalMs : 1_000);
    }
  }
  return null;
}

int readResponse(BufferedReader input) throws IOException {
  int status = Integer.parseInt(input.readLine().split(" ", -1)[1]);
  long bodyBytes = 0;
  for (String line = input.readLine(); !line.isEmpty(); line = input.readLine()) {
    if (line.startsWith("content-length: ")) {
      bodyBytes = Long.parseLong(line.split(" ", -1)[1]);
    } else if (line.startsWith("baton-position: ")) {
      LogPosition ack = LogPosition.parseHeader(line.split(" ", -1)[1]).orElseThrow();
      lastAcks.merge(ack.partition(), ack, LogPosition::selectLater);
    }
  }
  input.skip(bodyBytes);
  return status;
}

void reportTenant(ClusterClient cluster, Tenant tenant, int seconds) {
  var query = Map.of("min_positions", lastAcks.values().stream().map(Object::toString).toList());
  long storedCount =
      Deadline.after(Duration.ofMinutes(1))
          .retryCall(() ->
              cluster
                  .connectRole(ClusterFile.QUERY, tenant.environment().queryKey())
                  .post("/1/query/__all__", query))
          .at("/results/0/data/COUNT")
          .asLong();
  IO.println(tenant.environment().name() + ": " + storedCount + " events stored");
  tenant
      .latenciesByStatus()
      .forEach((status, latencies) -> {
        List<Double> sorted = latencies.stream().sorted().toList();
        long eventCount = (long) sorted.size() * tenant.batchSize();
        IO.println(
            "  %d: %d events, %d/s; p50 %.0f ms, p99 %.0f ms, max %.0f ms"
                .formatted(
                    status,
                    eventCount,
                    eventCount / seconds,
                    sorted.get(sorted.size() / 2),
                    sorted.get(sorted.size() * 99 / 100),
                    sorted.getLast()));
      });
}
