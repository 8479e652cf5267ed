package dev.baton.bookkeeper.server;

import dev.baton.bookkeeper.client.BookieConnections;
import dev.baton.bookkeeper.metadata.BookieList;
import dev.baton.bookkeeper.metadata.BookieStatus;
import dev.baton.bookkeeper.metadata.LedgerRecord;
import dev.baton.bookkeeper.metadata.LedgerTable;
import dev.baton.bookkeeper.storage.EntryStore;
import dev.baton.common.CorruptDataException;
import dev.baton.common.FatalErrors;
import dev.baton.common.Futures;
import dev.baton.common.Service;
import dev.baton.common.ThreadEventLoop;
import dev.baton.common.UnavailableException;
import dev.baton.engine.LogServerSettings;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.TableCache;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.ClusterAccess;
import dev.baton.node.NodeContext;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.proto.BookieServer;
import org.apache.bookkeeper.replication.ReplicationException;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.tls.SecurityException;
import org.apache.zookeeper.KeeperException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a bookie, from the loading of its journal to its shutdown, with its background tasks.
 */
final class EmbeddedBookie implements Service {
  private static final Logger LOG = LoggerFactory.getLogger(EmbeddedBookie.class);

  private static final long STOP_TIMEOUT_MS = 500;

  private interface Task {
    void run() throws IOException;
  }

  private final String name;
  private final DiskSpace diskSpace;
  private final DiskIntegrity disk;
  private final LedgerGuard guard;
  private final EntryStore storage;
  private final BookieConnections peers;
  private final GuardedBookie bookie;
  private final LedgerRepairer repairer;
  private final BookieServer server;
  private final ScheduledExecutorService tasks =
      Executors.newScheduledThreadPool(
          5, Thread.ofPlatform().name("bookie-task-", 0).daemon().factory());

  /** The number of added entries before the counter last advanced. */
  private volatile long countedEntryCount = -1;

  /**
   * Blocks until the bookie listens. Throws {@link UnavailableException}, with nothing started, if
   * the controllers are down.
   */
  EmbeddedBookie(
      LogServerSettings settings, NodeContext node, DiskSpace diskSpace, int bufferBytes) {
    this.name = node.self().name();
    this.diskSpace = diskSpace;
    ClusterAccess cluster = node.cluster();
    LedgerTable table = new LedgerTable(cluster.metadata(), settings.logCluster());
    TableCache<LedgerRecord> ledgers =
        cluster.awaitTable(LedgerRecord.getTable(settings.logCluster()));
    publishServers(settings, cluster.metadata());
    try {
      ServerConfiguration configuration = BookieSettings.createConfiguration(settings, node);

      disk = new DiskIntegrity(node, settings.logCluster());
      guard = new LedgerGuard(table, name);
      peers = new BookieConnections(settings.logCluster(), cluster);
      storage = new EntryStore(node.dataDirectory().resolve("bookie/journal"), bufferBytes);
      bookie = new GuardedBookie(storage, guard, diskSpace, this::getStatus);
      repairer = new LedgerRepairer(name, ledgers, bookie, storage, guard, disk, peers);
      server =
          new BookieServer(
              configuration, bookie, NullStatsLogger.INSTANCE, ByteBufAllocator.DEFAULT, bookie);
      if (guard.listLimbo().isEmpty()) {
        disk.markRestored();
      }
      server.start();

    } catch (CorruptDataException e) {
      throw new IllegalStateException(
          "cannot start log server %s: %s; empty the data directory, and it will copy from its peers"
              .formatted(name, e.getMessage()),
          e);
    } catch (IOException
        | BookieException
        | InterruptedException
        | KeeperException
        | ReplicationException
        | SecurityException e) {
      throw new IllegalStateException("cannot start log server " + name + ": " + e.getMessage(), e);
    }
    if (disk.isStale()) {
      LOG.warn("The disk of {} is empty or old; restoring it from the other log servers", name);
    }
    scheduleTask("disk counter", this::advanceCounter);
    scheduleTask("limbo resolution", new LimboResolver(name, guard, disk, peers)::resolveBounds);
    scheduleTask("repair", repairer::repairLedgers);
    scheduleTask(
        "garbage collection", new LedgerCollector(table, ledgers, storage, guard)::collectGarbage);
    scheduleTask(
        "file maintenance", () -> storage.maintainFiles(ThreadEventLoop.readMonotonicMs()));
  }

  boolean isRunning() {
    return server.isRunning() && !storage.hasFailed();
  }

  BookieStatus getStatus() {
    return new BookieStatus(
        name,
        diskSpace.getFreeBytes(),
        diskSpace.isWritable(),
        disk.isStale(),
        repairer.getIncompleteLedgerCount());
  }

  /**
   * Returns whether it has the entries that it missed, so that the next bookie may be restarted.
   */
  boolean hasCaughtUp() {
    return guard.listLimbo().isEmpty() && repairer.hasFinishedPass() && disk.isIntact();
  }

  @Override
  public void close() {
    bookie.refuseWrites();

    tasks.shutdownNow();
    tasks.close();
    server.shutdown();
    storage.close();

    peers.close();
    // A copy of the disk from before the last append is stale from now on.
    CompletableFuture.runAsync(
            () -> runTask("disk counter", disk::advanceCount), Thread::startVirtualThread)
        .completeOnTimeout(null, STOP_TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .join();
  }

  /**
   * Keeps the servers that joined after this node was configured, unless an operator has removed
   * them.
   */
  private static void publishServers(LogServerSettings settings, MetadataStore metadata) {
    Set<String> members = Futures.awaitResult(metadata.readTable(Tables.NODES)).keySet();
    Futures.awaitResult(
        metadata.updateEntry(
            BookieList.TABLE,
            settings.logCluster(),
            list ->
                list.orElse(BookieList.EMPTY).withServers(settings.servers(), members::contains)));
  }

  /** An idle bookie leaves its counter alone, because a copy of its disk would lack nothing. */
  private void advanceCounter() throws IOException {

    if (guard.listLimbo().isEmpty()) {
      if (disk.isStale()) {
        LOG.info("Restored the open segments of {}", name);
      }
      disk.markRestored();
    }
    long entryCount = storage.getAddedEntryCount();
    if (!disk.isStale() && entryCount != countedEntryCount) {
      disk.advanceCount();
      countedEntryCount = entryCount;
    }
  }

  private void scheduleTask(String taskName, Task task) {
    tasks.scheduleWithFixedDelay(() -> runTask(taskName, task), 0, 1, TimeUnit.SECONDS);
  }

  private static void runTask(String taskName, Task task) {
    try {
      task.run();
    } catch (IOException | UnavailableException | CorruptDataException | CompletionException e) {
      LOG.debug("The {} task will be retried", taskName, e);
    } catch (RuntimeException e) {
      FatalErrors.haltProcess(e);
    }
  }
}
