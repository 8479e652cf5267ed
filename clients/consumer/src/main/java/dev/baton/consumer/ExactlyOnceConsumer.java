package dev.baton.consumer;

import dev.baton.common.Futures;
import dev.baton.common.InvalidInputException;
import dev.baton.common.UnavailableException;
import dev.baton.engine.RegisteredSegmentStores;
import dev.baton.log.LoggedBatch;
import dev.baton.log.PartitionedLog;
import dev.baton.log.ReadResult;
import dev.baton.log.SequenceRange;
import dev.baton.logclient.LogClient;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.TableCache;
import dev.baton.metadata.registry.ClusterSettings;
import dev.baton.metadata.registry.Environment;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.ClusterAccess;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Feeds every event of a cluster to a {@link TransactionalSink}, through any number of log
 * switches. A new consumer starts at the oldest retained event. From then on the cluster retains
 * what it has not committed, until an operator removes it.
 */
public final class ExactlyOnceConsumer {
  private static final Pattern NAME_FORMAT = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");
  private static final long POLL_TIMEOUT_MS = 100;

  private final String name;
  private volatile boolean isStopRequested;

  /** Creates the consumer that the cluster knows as {@code name}, which belongs to one sink. */
  public ExactlyOnceConsumer(String name) {
    if (!NAME_FORMAT.matcher(name).matches()) {
      throw new InvalidInputException(
          "name \""
              + name
              + "\" must be 1 to 128 letters, digits, dots, hyphens or underscores, and start with a letter or digit");
    }
    this.name = name;
  }

  /**
   * Consumes on this thread until {@link #requestStop()}. Faults of the cluster only delay it, once
   * it has started.
   *
   * @throws ConflictException if the name belongs to another sink, the checkpoint to another name
   *     or cluster, or the consumer was removed
   * @throws LogMismatchException if the log does not continue the checkpoint
   * @throws UnavailableException if the controllers have no quorum at the start
   */
  public <E extends Exception> void consumeEvents(ClusterAccess cluster, TransactionalSink<E> sink)
      throws E, InterruptedException {
    ClusterSettings settings =
        Futures.awaitResult(cluster.metadata().readEntry(Tables.SETTINGS, Tables.SINGLETON_KEY))
            .orElseThrow(
                () -> new UnavailableException("the controllers have not created the cluster yet"))
            .value();
    try (RegisteredSegmentStores stores = new RegisteredSegmentStores(cluster);
        LogClient log = LogClient.open(cluster, stores)) {
      consumeEvents(cluster.metadata(), settings, log, sink);
    }
  }

  <E extends Exception> void consumeEvents(
      MetadataStore metadata,
      ClusterSettings settings,
      PartitionedLog log,
      TransactionalSink<E> sink)
      throws E, InterruptedException {
    ConsumerSession<E> session = new ConsumerSession<>(metadata, settings, name, sink);
    TableCache<Environment> environments =
        Futures.awaitResult(metadata.watchTable(Tables.ENVIRONMENTS));
    try (MergedReader reader = new MergedReader(log, session.committed())) {
      while (!isStopRequested) {
        MergedReader.PartitionRead read = reader.pollRead(POLL_TIMEOUT_MS).orElse(null);
        if (read != null) {
          if (!awaitEnvironments(environments, read.result())) {
            break;
          }
          for (LoggedBatch logged : read.result().batches()) {
            sink.processBatch(
                new EventBatch(
                    findEnvironment(environments, logged).orElseThrow().name(),
                    read.partition(),
                    logged));
          }
          SequenceRange gap = read.result().gap();
          if (gap != null) {
            sink.processGap(read.partition(), gap);
          }
          session.recordRead(read.partition(), read.result());
        }
        session.runDueSteps();
      }
      session.commitProgress();
    }
  }

  /** Makes {@link #consumeEvents} commit and return. Callable from any thread. */
  public void requestStop() {
    isStopRequested = true;
  }

  /** Waits for a cache that lags behind the log, and returns false if a stop is requested first. */
  private boolean awaitEnvironments(TableCache<Environment> environments, ReadResult result)
      throws InterruptedException {
    while (!isStopRequested) {
      if (result.batches().stream()
          .allMatch(logged -> findEnvironment(environments, logged).isPresent())) {
        return true;
      }
      Thread.sleep(POLL_TIMEOUT_MS);
    }
    return false;
  }

  private static Optional<Environment> findEnvironment(
      TableCache<Environment> environments, LoggedBatch logged) {
    return environments.getValue(logged.batch().environmentId());
  }
}
