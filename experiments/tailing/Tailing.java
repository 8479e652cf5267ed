import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.BookKeeper.DigestType;
import org.apache.bookkeeper.client.BookKeeperAdmin;
import org.apache.bookkeeper.client.LedgerHandle;
import org.apache.bookkeeper.client.api.LedgerEntries;
import org.apache.bookkeeper.client.api.LedgerEntry;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.server.EmbeddedServer;
import org.apache.bookkeeper.server.conf.BookieConfiguration;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;

static final int LEDGER_COUNT = 64;
static final int READERS_PER_LEDGER = 4;
static final int APPEND_INTERVAL_MS = 25;
static final int ENTRY_BYTES = 2_000;
static final int POLL_INTERVAL_MS = 100;
static final int PHASE_SECONDS = 15;

final Recorder delaysUs = new Recorder(3);
final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

/** Arguments: none, long-poll or told; an empty directory; the first of four free ports. */
void main(String[] arguments) throws Exception {
  String mode = arguments[0];
  boolean isLongPoll = mode.equals("long-poll");
  String metadataUri = startServers(Path.of(arguments[1]), Integer.parseInt(arguments[2]));
  BookKeeper writers = createClient(metadataUri, true, isLongPoll ? 20 : 0);
  BookKeeper readers = createClient(metadataUri, !isLongPoll, 0);
  List<LedgerHandle> ledgers = new ArrayList<>();
  for (int i = 0; i < LEDGER_COUNT; i++) {
    LedgerHandle ledger = writers.createLedger(3, 3, 2, DigestType.CRC32C, new byte[0]);
    ledger.append(createEntry());
    ledgers.add(ledger);
    for (int j = 0; j < READERS_PER_LEDGER && !mode.equals("none"); j++) {
      LedgerHandle reader =
          readers.openLedgerNoRecovery(ledger.getId(), DigestType.CRC32C, new byte[0]);
      if (isLongPoll) {
        pollBookie(reader, 0);
      } else {
        readToWriterEnd(reader, ledger, 0);
      }
    }
  }
  for (LedgerHandle ledger : ledgers) {
    timer.scheduleAtFixedRate(
        () -> ledger.appendAsync(createEntry()),
        ThreadLocalRandom.current().nextInt(APPEND_INTERVAL_MS),
        APPEND_INTERVAL_MS,
        TimeUnit.MILLISECONDS);
  }
  Thread.sleep(Duration.ofSeconds(2 * PHASE_SECONDS));
  delaysUs.reset();
  long startCpuMs = readCpuMs();
  Thread.sleep(Duration.ofSeconds(PHASE_SECONDS));
  Histogram delays = delaysUs.getIntervalHistogram();
  IO.println(
      "%-9s %.2f cores, %d entries read/s, delay p50 %d ms, p99 %d ms"
          .formatted(
              mode,
              (readCpuMs() - startCpuMs) / 1e3 / PHASE_SECONDS,
              delays.getTotalCount() / PHASE_SECONDS,
              delays.getValueAtPercentile(50) / 1_000,
              delays.getValueAtPercentile(99) / 1_000));
  Runtime.getRuntime().halt(0);
}

/** The design that was not chosen: the bookie answers when the next entry is confirmed. */
void pollBookie(LedgerHandle reader, long next) {
  long confirmed = reader.getLastAddConfirmed();
  CompletableFuture<Long> read =
      next <= confirmed
          ? reader.readAsync(next, confirmed).thenApply(this::recordEntries)
          : reader
              .readLastAddConfirmedAndEntryAsync(next, 1_000, false)
              .thenApply(reply -> {
                try (reply) {
                  return reply.hasEntry() ? recordEntry(reply.getEntry()) : next;
                }
              });
  read.exceptionally(_ -> next).thenAccept(end -> pollBookie(reader, end));
}

/** The design that ships, except that the writer's end is read from memory. */
void readToWriterEnd(LedgerHandle reader, LedgerHandle writer, long next) {
  int entryCount = (int) (writer.getLastAddConfirmed() + 1 - next);
  CompletableFuture<Long> read =
      entryCount <= 0
          ? CompletableFuture.completedFuture(next)
          : reader
              .batchReadUnconfirmedAsync(next, entryCount, 2 << 20)
              .thenApply(this::recordEntries);
  read.exceptionally(_ -> next)
      .thenAccept(end ->
          timer.schedule(
              () -> readToWriterEnd(reader, writer, end), POLL_INTERVAL_MS, TimeUnit.MILLISECONDS));
}

long recordEntries(LedgerEntries entries) {
  try (entries) {
    long end = 0;
    for (LedgerEntry entry : entries) {
      end = recordEntry(entry);
    }
    return end;
  }
}

long recordEntry(LedgerEntry entry) {
  delaysUs.recordValue((System.nanoTime() - entry.getEntryNioBuffer().getLong()) / 1_000);
  return entry.getEntryId() + 1;
}

byte[] createEntry() {
  return ByteBuffer.allocate(ENTRY_BYTES).putLong(System.nanoTime()).array();
}

long readCpuMs() {
  return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
}

BookKeeper createClient(String metadataUri, boolean useV2, int explicitLacMs) throws Exception {
  ClientConfiguration configuration = new ClientConfiguration().setMetadataServiceUri(metadataUri);
  configuration.setUseV2WireProtocol(useV2).setExplictLacInterval(explicitLacMs);
  return new BookKeeper(configuration.setThrottleValue(0));
}

String startServers(Path directory, int basePort) throws Exception {
  File metadataDirectory = directory.resolve("metadata").toFile();
  ServerCnxnFactory.createFactory(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), basePort), 100)
      .startup(new ZooKeeperServer(metadataDirectory, metadataDirectory, 2_000));
  String metadataUri = "zk+hierarchical://127.0.0.1:" + basePort + "/ledgers";
  BookKeeperAdmin.initNewCluster(new ServerConfiguration().setMetadataServiceUri(metadataUri));
  for (int index = 1; index <= 3; index++) {
    String bookieDirectory = directory.resolve("bookie-" + index).toString();
    ServerConfiguration configuration =
        new ServerConfiguration().setMetadataServiceUri(metadataUri);
    configuration.setBookieId("bookie-" + index).setAllowLoopback(true).setListeningInterface("lo");
    configuration.setAdvertisedAddress("127.0.0.1").setBookiePort(basePort + index);
    configuration.setJournalDirName(bookieDirectory);
    configuration.setLedgerDirNames(new String[] {bookieDirectory});
    configuration.setLedgerStorageClass("org.apache.bookkeeper.bookie.storage.ldb.DbLedgerStorage");
    configuration.setProperty("dbStorage_writeCacheMaxSizeMb", 256);
    configuration.setProperty("dbStorage_readAheadCacheMaxSizeMb", 64);
    EmbeddedServer.builder(new BookieConfiguration(configuration))
        .build()
        .getLifecycleComponentStack()
        .start();
  }
  return metadataUri;
}
