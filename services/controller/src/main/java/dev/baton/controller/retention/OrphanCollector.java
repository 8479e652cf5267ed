package dev.baton.controller.retention;

import dev.baton.common.Futures;
import dev.baton.controller.cluster.Messages;
import dev.baton.controller.cluster.MetadataReads;
import dev.baton.log.route.Route;
import dev.baton.log.route.Segment;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentStore;
import dev.baton.log.segment.SegmentStores;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.registry.LogCluster;
import dev.baton.metadata.registry.Tables;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the segments that no route lists or ever will: dropped successors, segments of takeovers
 * that lost a race, failed deletions and abandoned trial segments. One thread calls it, and blocks.
 *
 * <p>A segment enters a route only with the route's {@code nextEpoch}. One with a lower epoch that
 * is not listed is therefore permanently an orphan, however long its creator is paused.
 */
public final class OrphanCollector {
  private static final Logger LOG = LoggerFactory.getLogger(OrphanCollector.class);

  private final MetadataStore metadata;
  private final SegmentStores stores;
  private final Map<String, Set<SegmentId>> previousListings = new HashMap<>();

  public OrphanCollector(MetadataStore metadata, SegmentStores stores) {
    this.metadata = metadata;
    this.stores = stores;
  }

  /** Runs one round. A trial segment that two rounds list counts as abandoned. */
  public void deleteOrphans() {
    for (LogCluster logCluster :
        Futures.awaitResult(MetadataReads.readValues(metadata, Tables.LOG_CLUSTERS))) {
      try {
        if (!logCluster.retired()) {
          deleteOrphansOn(logCluster.name());
        }
      } catch (RuntimeException e) {
        LOG.info(
            "Orphan segments on {} will be collected later: {}",
            logCluster.name(),
            Messages.describeFailure(e));
      }
    }
  }

  private void deleteOrphansOn(String logCluster) {
    SegmentStore store = Futures.awaitResult(stores.getStore(logCluster));
    List<SegmentId> listing = Futures.awaitResult(store.listSegments());
    Set<SegmentId> previous =
        Objects.requireNonNullElse(previousListings.put(logCluster, Set.copyOf(listing)), Set.of());
    Map<Integer, Route> routes = Futures.awaitResult(MetadataReads.readRoutes(metadata));
    for (SegmentId id : listing) {
      if (id.partition() < 0 ? previous.contains(id) : isOrphan(id, routes.get(id.partition()))) {
        Futures.awaitResult(store.deleteSegment(id));
        LOG.info("Deleted orphan segment {} on {}", id, logCluster);
      }
    }
  }

  /** Returns whether {@code route} will never list the segment {@code id}. */
  public static boolean isOrphan(SegmentId id, @Nullable Route route) {
    return route != null
        && id.epoch() < route.nextEpoch()
        && route.segments().stream()
            .noneMatch(segment -> segment.id().equals(id) || mayBeCopy(id, segment));
  }

  /** A copy has its original's epoch, and enters the route only once it is complete. */
  private static boolean mayBeCopy(SegmentId id, Segment original) {
    return (original.copy() != null && original.copy().id().equals(id))
        || (original.id().epoch() == id.epoch() && original.acceptsCopy());
  }
}
