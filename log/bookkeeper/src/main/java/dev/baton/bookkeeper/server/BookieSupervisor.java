package dev.baton.bookkeeper.server;

import dev.baton.common.FatalErrors;
import dev.baton.common.Service;
import dev.baton.common.UnavailableException;
import dev.baton.engine.LogServerSettings;
import dev.baton.engine.LogServerStartup;
import dev.baton.node.NodeContext;
import io.micrometer.core.instrument.Gauge;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a node's bookie and reports its health. A bookie stops when a write fails, as when another
 * program fills the disk; it is started again once there is space.
 */
public final class BookieSupervisor implements Service {
  private static final Logger LOG = LoggerFactory.getLogger(BookieSupervisor.class);
  private static final long CHECK_INTERVAL_MS = 200;

  private static final long START_SPACE_BYTES = 96 << 20;

  private final LogServerSettings settings;
  private final NodeContext node;
  private final DiskSpace diskSpace;
  private final int bufferBytes;
  private final ScheduledExecutorService checker =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("bookie-supervisor").daemon().factory());
  private volatile EmbeddedBookie bookie;
  private volatile boolean isStopped;

  private BookieSupervisor(
      LogServerSettings settings, NodeContext node, DiskSpace diskSpace, int bufferBytes) {
    this.bufferBytes = bufferBytes;
    this.settings = settings;
    this.node = node;
    this.diskSpace = diskSpace;
    diskSpace.refreshState();
    bookie = LogServerStartup.retryUntilAvailable(this::startBookie);
  }

  /**
   * Blocks until the bookie listens, which needs the controllers.
   *
   * @param bufferBytes the heap to use for the latest entries
   */
  public static BookieSupervisor start(
      LogServerSettings settings, NodeContext node, DiskSpace diskSpace, int bufferBytes) {
    BookieSupervisor supervisor = new BookieSupervisor(settings, node, diskSpace, bufferBytes);
    supervisor.checker.scheduleWithFixedDelay(
        supervisor::checkBookie, 0, CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
    node.health().addReadinessCheck(supervisor::listProblems);
    Gauge.builder("baton.bookkeeper.disk.free", diskSpace::getFreeBytes)
        .baseUnit("bytes")
        .register(node.cluster().meters());
    Gauge.builder(
            "baton.bookkeeper.incomplete.segments",
            () -> supervisor.bookie.getStatus().incompleteLedgerCount())
        .register(node.cluster().meters());
    return supervisor;
  }

  @Override
  public void close() {
    checker.close();
    stopBookie();
  }

  private EmbeddedBookie startBookie() {
    if (diskSpace.getFreeBytes() < START_SPACE_BYTES) {
      throw new UnavailableException("the disk of " + node.dataDirectory() + " is full");
    }
    return new EmbeddedBookie(settings, node, diskSpace, bufferBytes);
  }

  private void stopBookie() {
    if (!isStopped) {
      isStopped = true;
      bookie.close();
    }
  }

  private void checkBookie() {
    diskSpace.refreshState();
    try {
      if (isStopped) {
        bookie = startBookie();
        isStopped = false;
      } else if (!bookie.isRunning()) {
        LOG.error("The log server stopped after a disk error; it restarts when the disk has space");
        stopBookie();
      }
    } catch (UnavailableException e) {
      LOG.debug("The log server cannot restart yet", e);
    } catch (RuntimeException | Error e) {
      FatalErrors.haltProcess(e);
    }
  }

  private List<String> listProblems() {
    if (checker.isShutdown()) {
      return List.of("the log server is stopping");
    }
    if (isStopped) {
      return List.of(
          "the log server stopped after a disk error, and restarts when the disk has space");
    }
    if (!diskSpace.isWritable()) {
      return List.of("the disk is full, so the log server refuses appends");
    }
    return bookie.hasCaughtUp()
        ? List.of()
        : List.of("the log server is catching up with its peers");
  }
}
