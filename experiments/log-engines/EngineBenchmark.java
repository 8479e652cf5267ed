import static dev.baton.common.Futures.awaitResult;
import static dev.baton.common.Futures.collectAll;

import dev.baton.cli.config.NodeFiles;
import dev.baton.cli.deploy.ClusterDirectory;
import dev.baton.cli.local.LocalCluster;
import dev.baton.common.ThreadEventLoop;
import dev.baton.engine.RegisteredSegmentStores;
import dev.baton.log.segment.*;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.HdrHistogram.Histogram;

// Drives one log cluster of a local cluster through SegmentStore alone. See README.md.

static final int SEGMENT_COUNT = 255;
static final int BATCH_BYTES = 13_000;
static final long APPEND_INTERVAL_NS = 20_000_000;

final ThreadEventLoop loop = new ThreadEventLoop("load");
final Histogram ackMicros = new Histogram(3);
final Histogram readMicros = new Histogram(3);
final byte[] randomBytes = new byte[SegmentStore.MAX_RECORD_BYTES];
LocalCluster cluster;
String logCluster;
SegmentStore store;
int failureCount;

/** One append in flight, which takes all waiting batches, and a reader that follows and trims. */
class Segment {
  final SegmentId id;
  final SegmentAppender appender;
  final SegmentReader reader;
  final Deque<Long> arrivalsNs = new ArrayDeque<>();
  boolean isAppending;
  long lastAppendNs, end, readOffset, readCount;

  Segment(SegmentId id, SegmentAppender appender) {
    this.id = id;
    this.appender = appender;
    reader = store.openReader(id);
  }

  void appendWaiting() {
    if (isAppending
        || arrivalsNs.isEmpty()
        || System.nanoTime() - lastAppendNs < APPEND_INTERVAL_NS) return;
    List<Long> group =
        Stream.generate(arrivalsNs::poll).limit(Math.min(arrivalsNs.size(), 200)).toList();
    isAppending = true;
    lastAppendNs = System.nanoTime();
    loop.onCompletion(
        appender.appendRecord(Arrays.copyOf(randomBytes, group.size() * BATCH_BYTES)),
        offset -> {
          group.forEach(arrivalNs -> ackMicros.recordValue((System.nanoTime() - arrivalNs) / 1000));
          end = offset + 1;
          isAppending = false;
        },
        _ -> failureCount++);
  }

  void readConfirmed() {
    if (readOffset == end) {
      loop.schedule(100, this::readConfirmed);
      return;
    }
    long startNs = System.nanoTime();
    loop.onCompletion(
        reader.readRecords(readOffset, end, 1 << 20),
        records -> {
          readMicros.recordValue((System.nanoTime() - startNs) / 1000);
          readOffset = records.getLast().offset() + 1;
          if ((++readCount + id.partition()) % 20 == 0) store.trimSegment(id, readOffset);
          loop.schedule(100, this::readConfirmed);
        },
        _ -> {
          failureCount++;
          readConfirmed();
        });
  }
}

void main(String[] arguments) throws Exception {
  Path directory = Path.of(arguments[0]);
  logCluster = arguments[1];
  double megabytesPerSecond = Double.parseDouble(arguments[2]);
  String signal = arguments[3];
  cluster = new LocalCluster(directory);
  var connection =
      NodeFiles.load(new ClusterDirectory(directory).getConfigurationFile("ingest-1"))
          .openConnection(new SimpleMeterRegistry());
  store = awaitResult(new RegisteredSegmentStores(connection.access()).getStore(logCluster));
  new Random().nextBytes(randomBytes);
  List<Segment> segments =
      awaitResult(
          collectAll(IntStream.range(0, SEGMENT_COUNT).mapToObj(this::createSegment).toList()));
  segments.forEach(segment -> loop.schedule(segment.id.partition() % 100, segment::readConfirmed));
  loop.execute(() ->
      sendArrivals(segments, System.nanoTime(), (long) (BATCH_BYTES * 1000 / megabytesPerSecond)));

  Thread.sleep(8_000);
  loop.execute(() -> List.of(ackMicros, readMicros).forEach(Histogram::reset));
  long serverCpuMs = -measureServerCpuMs();
  Thread.sleep(2_000);
  String pid = Long.toString(cluster.findProcess(logCluster + "-1").orElseThrow().pid());
  new ProcessBuilder("kill", "-" + signal, pid).start().waitFor();
  try {
    Thread.sleep(8_000);
    serverCpuMs += measureServerCpuMs();
    String summary =
        CompletableFuture.supplyAsync(
                () ->
                    "%.0f MB/s, ack p50 %d p99 %d max %d ms, read p99 %d max %d ms, %d failures"
                        .formatted(
                            ackMicros.getTotalCount() * BATCH_BYTES / 1e7,
                            ackMicros.getValueAtPercentile(50) / 1000,
                            ackMicros.getValueAtPercentile(99) / 1000,
                            ackMicros.getMaxValue() / 1000,
                            readMicros.getValueAtPercentile(99) / 1000,
                            readMicros.getMaxValue() / 1000,
                            failureCount),
                loop)
            .join();
    System.out.printf(
        "%s, server cores %s, ",
        summary, signal.equals("CONT") ? Math.round(serverCpuMs / 100.0) / 100.0 : "-");
    long startNs = System.nanoTime();
    awaitResult(collectAll(segments.stream().limit(85).map(this::takeOver).toList()));
    System.out.printf("85 takeovers %d ms%n", (System.nanoTime() - startNs) / 1_000_000);
    loop.close();
  } finally {
    new ProcessBuilder("kill", "-CONT", pid).start().waitFor();
    store
        .listSegments()
        .thenCompose(ids ->
            collectAll(
                ids.stream()
                    .filter(id -> id.epoch() == Integer.MAX_VALUE)
                    .map(store::deleteSegment)
                    .toList()))
        .whenComplete((_, _) -> System.exit(0));
  }
}

/** The epoch keeps the controller from deleting the segment as an orphan. */
CompletableFuture<Segment> createSegment(int partition) {
  SegmentId id = new SegmentId(partition, Integer.MAX_VALUE, new Random().nextLong());
  return store.createSegment(id).thenApply(appender -> new Segment(id, appender));
}

CompletableFuture<Long> takeOver(Segment segment) {
  // A fence that overlaps a trim may fail once.
  return store
      .fenceSegment(segment.id)
      .exceptionallyCompose(_ -> store.fenceSegment(segment.id))
      .thenCompose(end -> store.openReader(segment.id).readRecords(end - 1, end, 1))
      .thenCompose(_ -> createSegment(segment.id.partition()))
      .thenCompose(successor -> successor.appender.appendRecord(new byte[100]));
}

void sendArrivals(List<Segment> segments, long nextArrivalNs, long intervalNs) {
  long arrivalNs = nextArrivalNs;
  for (; arrivalNs <= System.nanoTime(); arrivalNs += intervalNs) {
    segments.get(ThreadLocalRandom.current().nextInt(SEGMENT_COUNT)).arrivalsNs.add(arrivalNs);
  }
  segments.forEach(Segment::appendWaiting);
  long followingNs = arrivalNs;
  loop.schedule(1, () -> sendArrivals(segments, followingNs, intervalNs));
}

long measureServerCpuMs() throws IOException {
  long totalMs = 0;
  for (int number = 1; number <= 3; number++) {
    totalMs +=
        cluster
            .findProcess(logCluster + "-" + number)
            .flatMap(process -> process.info().totalCpuDuration())
            .orElse(Duration.ZERO)
            .toMillis();
  }
  return totalMs;
}
