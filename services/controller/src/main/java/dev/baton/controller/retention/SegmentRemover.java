package dev.baton.controller.retention;

import dev.baton.common.Futures;
import dev.baton.common.Versioned;
import dev.baton.controller.audit.AuditArchive;
import dev.baton.controller.audit.HandoffAudit;
import dev.baton.log.route.Route;
import dev.baton.log.route.Segment;
import dev.baton.log.segment.SegmentStores;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.Table;
import dev.baton.metadata.registry.ConsumerProgress;
import dev.baton.metadata.registry.Tables;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes segments that nothing needs from their route and their log cluster. Stateless and
 * non-blocking.
 */
public final class SegmentRemover {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentRemover.class);

  private final MetadataStore metadata;
  private final SegmentStores stores;

  public SegmentRemover(MetadataStore metadata, SegmentStores stores) {
    this.metadata = metadata;
    this.stores = stores;
  }

  /**
   * Drops the sealed segments below {@code epoch} from the route, archives their audit in the same
   * transaction, and returns them.
   */
  CompletableFuture<List<Segment>> dropSegments(
      int partition, int epoch, List<ConsumerProgress> consumers) {
    String key = Table.formatKey(partition);
    return metadata
        .readEntry(AuditArchive.TABLE, key)
        .thenCompose(archive ->
            metadata
                .readEntry(Tables.ROUTES, key)
                .thenCompose(route ->
                    commitDrop(
                        route.orElseThrow(),
                        archive.orElse(
                            new Versioned<>(new AuditArchive(List.of()), Versioned.ABSENT)),
                        epoch,
                        consumers)));
  }

  /** Deletes dropped segments. Never fails: {@link OrphanCollector} deletes what remains. */
  CompletableFuture<?> deleteSegments(List<Segment> segments) {
    return Futures.collectAll(
        segments.stream()
            .map(segment ->
                stores
                    .getStore(segment.logCluster())
                    .thenCompose(store -> store.deleteSegment(segment.id()))
                    .handle((_, failure) -> {
                      if (failure != null) {
                        LOG.debug("Segment {} was not deleted", segment.id(), failure);
                      }
                      return segment;
                    }))
            .toList());
  }

  private CompletableFuture<List<Segment>> commitDrop(
      Versioned<Route> entry,
      Versioned<AuditArchive> archive,
      int epoch,
      List<ConsumerProgress> consumers) {
    Route route = entry.value();
    int firstRetainedEpoch = Math.min(epoch, route.currentSegment().id().epoch());
    List<Segment> dropped =
        route.segments().stream()
            .takeWhile(segment -> segment.id().epoch() < firstRetainedEpoch)
            .toList();
    if (dropped.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    String key = Table.formatKey(route.partition());
    Route shortened =
        route.withSegments(route.segments().subList(dropped.size(), route.segments().size()));
    List<HandoffAudit> audits =
        HandoffAudit.auditRoute(route, consumers).stream()
            .filter(audit -> audit.epoch() < firstRetainedEpoch)
            .toList();
    return metadata
        .commit(
            List.of(
                Tables.ROUTES.put(key, shortened, entry.version()),
                AuditArchive.TABLE.put(
                    key, archive.value().appendAudits(audits), archive.version())))
        .thenApply(_ -> dropped);
  }
}
