import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.client.ApiClient;
import dev.baton.client.ApiException;
import dev.baton.client.ClusterClient;
import dev.baton.client.ClusterFile;
import dev.baton.common.Json;
import dev.baton.common.UnavailableException;
import dev.baton.verify.api.Administration;
import dev.baton.verify.api.Deadline;
import dev.baton.verify.history.TestEnvironment;

// Times a small tenant's queries beside heavy tenants, or single queries. See README.md.

static final String QUERY_PATH = "/1/query/data";
static final int BATCH_SIZE = 1000;
static final int PROBE_INTERVAL_MS = 20;

ClusterClient cluster;
volatile boolean isLoadRunning;

void main(String[] arguments) throws Exception {
  cluster = ClusterClient.openDirectory(Path.of(arguments[0]));
  if (arguments[1].equals("features")) {
    timeFeatures();
  } else {
    timeIsolation(Integer.parseInt(arguments[2]));
  }
}

void timeIsolation(int seconds) throws IOException, InterruptedException {
  TestEnvironment small = createTenant(1, _ -> Map.of("data", Map.of("v", 1)));
  TestEnvironment heavy =
      createTenant(
          2_000_000,
          row ->
              Map.of(
                  "data",
                  Map.of(
                      "id",
                      UUID.randomUUID().toString(),
                      "v",
                      row / 7.0,
                      "sparse" + row % 30,
                      row)));
  Object filters =
      Map.of(
          "filter_combination",
          "OR",
          "filters",
          IntStream.range(0, 100)
              .mapToObj(index -> Map.of("column", "v", "op", "contains", "value", "99999" + index))
              .toList());
  Object percentiles =
      parseJson("{'calculations': [{'op': 'P99', 'column': 'v'}], 'breakdowns': ['id']}");
  Object distinctCounts =
      Map.of(
          "breakdowns",
          List.of("id"),
          "limit",
          10,
          "calculations",
          IntStream.range(0, 30)
              .mapToObj(index -> Map.of("op", "COUNT_DISTINCT", "column", "sparse" + index))
              .toList());
  Object expression =
      parseJson("{'filters': [{'column': 'id', 'op': 'matches', 'value': '(.?){250}x'}]}");

  runScenario("idle", small, seconds, 0, _ -> {});
  runScenario(
      "150 clients, 100 contains filters",
      small,
      seconds,
      150,
      client -> connectNode(heavy, client).post(QUERY_PATH, filters));
  runScenario(
      "300 clients, P99 by id",
      small,
      seconds,
      300,
      client -> connectNode(heavy, client).post(QUERY_PATH, percentiles));
  runScenario(
      "1 client, 30 COUNT_DISTINCT by id",
      small,
      seconds,
      1,
      client -> connectNode(heavy, client).post(QUERY_PATH, distinctCounts));
  runScenario(
      "150 clients, largest regular expression",
      small,
      seconds,
      150,
      client -> connectNode(heavy, client).post(QUERY_PATH, expression));
  createRules(
      heavy,
      "/1/triggers/data",
      400,
      rule ->
          Map.of(
              "name",
              "trigger",
              "threshold",
              Map.of("op", ">", "value", 0),
              "query",
              Map.of(
                  "filters",
                  IntStream.range(0, 100)
                      .mapToObj(
                          index -> Map.of("column", "v", "op", "!=", "value", -100 * rule - index))
                      .toList())));
  Object batch =
      IntStream.range(0, 500_000).mapToObj(row -> Map.of("data", Map.of("v", row))).toList();
  runScenario(
      "those triggers, batches of 500,000 events",
      small,
      seconds,
      1,
      _ -> cluster.connectRole(ClusterFile.INGEST, heavy.ingestKey()).post("/1/batch/data", batch));
  TestEnvironment sloTenant = createTenant(0, _ -> Map.of());
  createRules(
      sloTenant,
      "/1/slos/data",
      2800,
      _ ->
          Map.of(
              "name",
              "slo",
              "frequency",
              1,
              "target_per_million",
              999_000,
              "time_period_days",
              30,
              "good_filters",
              parseJson("[{'column': 'v', 'op': 'exists'}]"),
              "burn_alerts",
              IntStream.rangeClosed(1, 10)
                  .mapToObj(minutes ->
                      Map.of("alert_type", "exhaustion_time", "exhaustion_minutes", minutes))
                  .toList()));
  runScenario(
      "those SLOs",
      small,
      seconds,
      1,
      _ ->
          cluster
              .connectRole(ClusterFile.INGEST, sloTenant.ingestKey())
              .post("/1/events/data", Map.of("v", 1)));
  runWebhookScenario(small, seconds);
}

/** The kernel completes the connections in the socket's backlog, and nothing answers them. */
void runWebhookScenario(TestEnvironment small, int seconds)
    throws IOException, InterruptedException {
  try (ServerSocket recipient = new ServerSocket(0, 4096, InetAddress.getLoopbackAddress())) {
    List<TestEnvironment> tenants =
        IntStream.range(0, 33)
            .parallel()
            .mapToObj(_ -> createWebhookTenant(recipient.getLocalPort()))
            .toList();
    runScenario(
        "33 environments, 100 hanging webhooks each",
        small,
        seconds,
        tenants.size(),
        client ->
            cluster
                .connectRole(ClusterFile.INGEST, tenants.get(client).ingestKey())
                .post("/1/events/data", Map.of("v", 1)));
    recipient.setSoTimeout(1000);
    recipient.accept().close(); // Throws unless the triggers have fired.
  }
}

TestEnvironment createWebhookTenant(int port) {
  TestEnvironment tenant = createTenant(0, _ -> Map.of());
  for (int rule = 0; rule < 100; rule++) {
    connectNode(tenant, rule)
        .post(
            "/1/triggers/data",
            parseJson(
                "{'name': 'trigger', 'frequency': 1, 'query': {}, 'threshold': {'op': '>', 'value': 0}, 'recipients': [{'type': 'webhook', 'target': 'http://127.0.0.1:%d/%d'}]}"
                    .formatted(port, rule)));
  }
  return tenant;
}

/** Probes in an open loop, and times each probe from its scheduled start. */
void runScenario(
    String name, TestEnvironment small, int seconds, int clientCount, IntConsumer heavyRequest)
    throws InterruptedException {
  Map<Integer, Integer> heavyStatuses = new ConcurrentSkipListMap<>();
  Map<Integer, Integer> smallStatuses = new ConcurrentSkipListMap<>();
  double[] latenciesMs = new double[seconds * 1000 / PROBE_INTERVAL_MS];
  // Another tenant would not share the heavy one's connections and selector thread.
  ClusterClient smallClient = ClusterClient.openCluster(cluster.file(), cluster.caCertificate());
  List<ApiClient> smallNodes =
      cluster.file().getUrls(ClusterFile.QUERY).stream()
          .map(url -> smallClient.connectUrl(url, small.queryKey()))
          .toList();
  isLoadRunning = true;
  try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
    IntStream.range(0, clientCount)
        .forEach(client ->
            threads.execute(() -> {
              while (isLoadRunning) {
                countStatus(() -> heavyRequest.accept(client), heavyStatuses);
                LockSupport.parkNanos(100_000_000);
              }
            }));
    long startNs = System.nanoTime();
    for (int index = 0; index < latenciesMs.length; index++) {
      int probe = index;
      long dueNs = startNs + 1_000_000L * PROBE_INTERVAL_MS * probe;
      TimeUnit.NANOSECONDS.sleep(dueNs - System.nanoTime());
      threads.execute(() -> {
        countStatus(
            () -> checkCount(smallNodes.get(probe % smallNodes.size()).post(QUERY_PATH, Map.of())),
            smallStatuses);
        latenciesMs[probe] = (System.nanoTime() - dueNs) / 1e6;
      });
    }
    isLoadRunning = false;
  }
  int slowestProbe =
      IntStream.range(0, latenciesMs.length)
          .boxed()
          .max(Comparator.comparingDouble(probe -> latenciesMs[probe]))
          .orElseThrow();
  Arrays.sort(latenciesMs);
  System.out.printf(
      "%s: small p50 %.0f, p99 %.0f, max %.0f ms (sent at %d ms), statuses %s; heavy statuses %s%n",
      name,
      latenciesMs[latenciesMs.length / 2],
      latenciesMs[latenciesMs.length * 99 / 100],
      latenciesMs[latenciesMs.length - 1],
      slowestProbe * PROBE_INTERVAL_MS,
      smallStatuses,
      heavyStatuses);
}

void checkCount(JsonNode answer) {
  if (answer.at("/results/0/data/COUNT").asLong() != 1) {
    throw new IllegalStateException("expected COUNT 1, but the answer is " + answer);
  }
}

/** Status 0 is a timeout or a connection error. */
void countStatus(Runnable request, Map<Integer, Integer> countsByStatus) {
  int status = 200;
  try {
    request.run();
  } catch (ApiException e) {
    status = e.getStatus();
  } catch (UnavailableException _) {
    status = 0;
  }
  countsByStatus.merge(status, 1, Integer::sum);
}

void createRules(TestEnvironment tenant, String path, int ruleCount, IntFunction<Object> rule) {
  Map<Integer, Integer> statuses = new TreeMap<>();
  IntStream.range(0, ruleCount)
      .takeWhile(index -> statuses.getOrDefault(200, 0) == index)
      .forEach(index ->
          countStatus(() -> connectNode(tenant, 0).post(path, rule.apply(index)), statuses));
  System.out.printf(
      "%d of %d rules accepted at %s%n", statuses.getOrDefault(200, 0), ruleCount, path);
}

void timeFeatures() {
  TestEnvironment spans =
      createTenant(
          10_000_000,
          _ -> {
            RandomGenerator random = ThreadLocalRandom.current();
            String route = "/API/route-" + (int) Math.pow(200, random.nextDouble());
            return Map.of(
                "data",
                Map.of(
                    "route",
                    route,
                    "url",
                    route + "?user=" + random.nextInt(1_000_000),
                    "status",
                    random.nextInt(50) == 0 ? 500 : 200,
                    "duration_ms",
                    random.nextInt(100_000) / 100.0));
          });
  timeQuery(spans, "'breakdowns': ['route']");
  timeQuery(
      spans, "'breakdowns': ['route'], 'calculations': [{'op': 'P99', 'column': 'duration_ms'}]");
  timeQuery(spans, "'breakdowns': ['url'], 'limit': 10");
  timeQuery(
      spans,
      "'breakdowns': ['route'], 'formulas': [{'name': 'rate', 'expression': '$errors / $all'}], 'calculations': [{'op': 'COUNT', 'name': 'all'},"
          + " {'op': 'COUNT', 'name': 'errors', 'filters': [{'column': 'status', 'op': '>=', 'value': 500}]}]");
  for (String column : List.of("route", "url")) {
    for (String test :
        List.of(
            "'contains', 'value': 'API/route-1'",
            "'contains', 'value': 'api/route-1', 'ignore_case': true",
            "'matches', 'value': '[A-Z]+/route-1'")) {
      timeQuery(spans, "'filters': [{'column': '%s', 'op': %s}]".formatted(column, test));
    }
  }
  for (int pointCount : List.of(1_000_000, 10_000_000)) {
    timeQuery(
        createMetric(
            pointCount, step -> Map.of("metric.type", "sum", "metric.monotonic", true, "m", step)),
        "'granularity': 60, 'calculations': [{'op': 'SUM', 'column': 'm'}, {'op': 'RATE_SUM', 'column': 'm'}]");
    timeQuery(
        createMetric(
            pointCount,
            step ->
                Map.of(
                    "metric.type",
                    "histogram",
                    "m.count",
                    6 * step,
                    "metric.temporality",
                    pointCount > 1_000_000 ? "delta" : "cumulative",
                    "m.explicit_bounds",
                    List.of(5, 10, 25, 50, 100),
                    "m.bucket_counts",
                    Collections.nCopies(6, step))),
        "'granularity': 60, 'calculations': [{'op': 'P99', 'column': 'm'}]");
  }
}

/** Stores 2,000 series with one point a second, and with the fields that OTLP ingest gives them. */
TestEnvironment createMetric(int pointCount, IntFunction<Map<String, Object>> values) {
  long startSeconds = Instant.now().getEpochSecond() - 6000;
  System.out.println(pointCount + " points:");
  return createTenant(
      pointCount,
      row -> {
        int step = 1 + row / 2000;
        Map<String, Object> fields =
            new HashMap<>(
                Map.of(
                    "meta.signal_type",
                    "metric",
                    "metric.name",
                    "m",
                    "metric.temporality",
                    "cumulative",
                    "metric.start_time_unix_nano",
                    startSeconds * 1_000_000_000,
                    "host",
                    "host-" + row % 2000 / 20,
                    "route",
                    "/" + row % 20));
        fields.putAll(values.apply(step));
        return Map.of("time", startSeconds + step, "data", fields);
      });
}

void timeQuery(TestEnvironment tenant, String fields) {
  double[] timesMs = new double[7];
  JsonNode answer = Json.MAPPER.missingNode();
  try {
    for (int run = -3; run < timesMs.length; run++) {
      long startNs = System.nanoTime();
      answer = connectNode(tenant, 0).post(QUERY_PATH, parseJson("{" + fields + "}"));
      timesMs[Math.max(run, 0)] = (System.nanoTime() - startNs) / 1e6;
    }
    Arrays.sort(timesMs);
    System.out.printf(
        "%s%n  median %.0f, max %.0f ms: %s%n",
        fields, timesMs[3], timesMs[6], answer.at("/results/0/data"));
  } catch (ApiException | UnavailableException e) {
    System.out.printf("%s%n  %s%n", fields, e.getMessage());
  }
}

/** Returns once all events are queryable. All tenants share the same partitions. */
TestEnvironment createTenant(int eventCount, IntFunction<Object> event) {
  var request =
      new Administration.EnvironmentRequest("load-" + UUID.randomUUID(), null, List.of(0, 1, 2, 3));
  TestEnvironment tenant =
      new Administration(cluster).createEnvironments(List.of(request)).getFirst();
  ApiClient ingest = cluster.connectRole(ClusterFile.INGEST, tenant.ingestKey());
  IntStream.range(0, Math.ceilDiv(eventCount, BATCH_SIZE))
      .parallel()
      .forEach(batch ->
          ingest.post(
              "/1/batch/data",
              IntStream.range(batch * BATCH_SIZE, Math.min(eventCount, (batch + 1) * BATCH_SIZE))
                  .mapToObj(event)
                  .toList()));
  Deadline.after(Duration.ofMinutes(1))
      .pollUntil(
          () -> connectNode(tenant, 0).post(QUERY_PATH, Map.of()),
          answer -> answer.at("/results/0/data/COUNT").asInt() == eventCount);
  return tenant;
}

ApiClient connectNode(TestEnvironment tenant, int index) {
  List<String> urls = cluster.file().getUrls(ClusterFile.QUERY);
  return cluster
      .connectUrl(urls.get(index % urls.size()), tenant.queryKey())
      .withTimeout(Duration.ofSeconds(10));
}

JsonNode parseJson(String singleQuoted) {
  return Json.parse(
      singleQuoted.replace('\'', '"').getBytes(StandardCharsets.UTF_8), JsonNode.class);
}
