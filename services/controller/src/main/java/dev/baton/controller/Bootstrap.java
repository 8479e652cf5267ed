package dev.baton.controller;

import dev.baton.common.ConflictException;
import dev.baton.common.Futures;
import dev.baton.common.ThreadEventLoop;
import dev.baton.common.UnavailableException;
import dev.baton.common.Versioned;
import dev.baton.controller.restore.LogRestart;
import dev.baton.controller.restore.MetadataRestore;
import dev.baton.controller.restore.RouteConfirmation;
import dev.baton.controller.zookeeper.MetadataServer;
import dev.baton.log.segment.SegmentStores;
import dev.baton.metadata.Change;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.registry.ClusterSettings;
import dev.baton.metadata.registry.LogCluster;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.NodeContext;
import dev.baton.transport.rpc.RpcClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fills empty metadata: from a restore if one was requested, and otherwise with a new cluster. */
public final class Bootstrap {
  private static final Logger LOG = LoggerFactory.getLogger(Bootstrap.class);
  private static final int SYSTEM_PARTITION_COUNT = 1;
  private static final long RETRY_INTERVAL_MS = 100;

  /** Each failed attempt may leave an orphan segment. */
  private static final long SEGMENT_RETRY_INTERVAL_MS = 2_000;

  /** Each attempt may append to every Kafka partition. */
  private static final long SEARCH_RETRY_INTERVAL_MS = 1_000;

  /** Enough for the running nodes of an existing cluster to reach a new quorum. */
  private static final long CREATION_DELAY_MS = 700;

  private final MetadataStore metadata;
  private final RpcClient rpc;
  private final MetadataServer server;
  private final SegmentStores stores;
  private final ControlSettings settings;
  private final Optional<MetadataRestore> restore;
  private final long creationTimeMs = ThreadEventLoop.readMonotonicMs() + CREATION_DELAY_MS;
  private long retryIntervalMs = RETRY_INTERVAL_MS;
  private volatile String problem = "the metadata is being read";

  /** The controllers must have had a quorum. */
  public Bootstrap(
      NodeContext node,
      MetadataServer server,
      SegmentStores stores,
      ControlSettings settings,
      Optional<MetadataRestore> restore) {
    this.metadata = node.cluster().metadata();
    this.rpc = node.cluster().rpc();
    this.server = server;
    this.stores = stores;
    this.settings = settings;
    this.restore = restore;
    node.health().addStartCheck(() -> List.of(problem));
  }

  /** Blocks until the cluster exists, and does the work while this controller leads. */
  public void awaitCluster() {
    while (true) {
      try {
        completeMetadata();
        return;
      } catch (UnavailableException | ConflictException e) {
        if (!problem.equals(e.getMessage())) {
          problem = String.valueOf(e.getMessage());
          LOG.info("The cluster cannot start yet: {}", problem);
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(retryIntervalMs));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void completeMetadata() throws IOException {
    if (Futures.awaitResult(metadata.readEntry(Tables.SETTINGS, Tables.SINGLETON_KEY)).isEmpty()) {
      if (restore.isPresent()) {
        requireLeadership("restore the metadata");
        restore.get().restoreMetadata();
      } else {
        createCluster();
      }
    }
    confirmRoutes();
    if (LogRestart.isPending(metadata)) {
      requireLeadership("create the new log");
      retryIntervalMs = SEGMENT_RETRY_INTERVAL_MS;
      LogRestart.createSegments(metadata, rpc, stores);
    }
    if (restore.isPresent()) {
      restore.get().deleteRequest();
    }
  }

  private void confirmRoutes() {
    try {
      RouteConfirmation.confirmRoutes(metadata, stores);
    } catch (UnavailableException e) {
      retryIntervalMs = SEARCH_RETRY_INTERVAL_MS;
      // An awaited node that runs is refused, and starting it would be the wrong advice.
      throw server.findProofOfLoss().map(UnavailableException::new).orElse(e);
    }
  }

  private void createCluster() {
    List<String> refusals = server.listRefusedNodes();
    if (!refusals.isEmpty()) {
      throw new UnavailableException("no new cluster is created, because " + refusals.getFirst());
    }
    requireLeadership("create the cluster");
    if (ThreadEventLoop.readMonotonicMs() < creationTimeMs) {
      throw new UnavailableException("checking that no node belongs to an existing cluster");
    }
    Futures.awaitResult(metadata.commit(listInitialChanges(settings)));
  }

  private void requireLeadership(String action) {
    if (!server.isLeader()) {
      throw new UnavailableException(
          "waiting for the leading controller to " + action + "; its /readyz has the details");
    }
  }

  private static List<Change> listInitialChanges(ControlSettings settings) {
    ClusterSettings created =
        new ClusterSettings(
            UUID.randomUUID().toString(),
            settings.partitionCount(),
            SYSTEM_PARTITION_COUNT,
            settings.logClusters().getFirst().name());
    List<Change> changes = new ArrayList<>();
    changes.add(Tables.SETTINGS.put(Tables.SINGLETON_KEY, created, Versioned.ABSENT));
    for (LogCluster logCluster : settings.logClusters()) {
      changes.add(Tables.LOG_CLUSTERS.put(logCluster.name(), logCluster, Versioned.ABSENT));
    }
    return changes;
  }
}
