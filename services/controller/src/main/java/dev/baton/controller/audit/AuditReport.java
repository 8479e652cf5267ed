package dev.baton.controller.audit;

import dev.baton.common.Futures;
import dev.baton.controller.cluster.MetadataReads;
import dev.baton.log.route.Route;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.registry.ConsumerProgress;
import dev.baton.metadata.registry.Tables;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The audit of all known epoch boundaries.
 *
 * @param consistent whether no consumer's boundary differs from the writer's
 * @param pendingCount the pairs of a boundary and a consumer that has not committed it yet
 */
public record AuditReport(
    boolean consistent,
    long pendingCount,
    long mismatchCount,
    long evacuatedCount,
    long abandonedCount,
    List<HandoffAudit> handoffs) {
  /** Builds the report from linearizable reads, and blocks. */
  public static AuditReport readFrom(MetadataStore metadata) {
    // A boundary moves from its route to the archive, so this order cannot miss it.
    List<Route> routes = Futures.awaitResult(MetadataReads.readValues(metadata, Tables.ROUTES));
    List<AuditArchive> archives =
        Futures.awaitResult(MetadataReads.readValues(metadata, AuditArchive.TABLE));
    return of(
        routes,
        archives,
        Futures.awaitResult(MetadataReads.readValues(metadata, Tables.CONSUMERS)));
  }

  public static AuditReport of(
      Collection<Route> routes, List<AuditArchive> archives, List<ConsumerProgress> consumers) {
    Set<HandoffAudit> handoffs =
        new TreeSet<>(
            Comparator.comparingInt(HandoffAudit::partition).thenComparingInt(HandoffAudit::epoch));
    archives.forEach(archive -> handoffs.addAll(archive.handoffs()));
    routes.forEach(route -> handoffs.addAll(HandoffAudit.auditRoute(route, consumers)));
    long mismatchCount =
        handoffs.stream()
            .mapToLong(audit -> audit.countConsumers(HandoffAudit.State.MISMATCHED))
            .sum();
    long pendingCount =
        handoffs.stream()
            .mapToLong(audit -> audit.countConsumers(HandoffAudit.State.PENDING))
            .sum();
    return new AuditReport(
        mismatchCount == 0,
        pendingCount,
        mismatchCount,
        countEndings(handoffs, HandoffAudit.Ending.EVACUATED),
        countEndings(handoffs, HandoffAudit.Ending.ABANDONED),
        List.copyOf(handoffs));
  }

  private static long countEndings(Set<HandoffAudit> handoffs, HandoffAudit.Ending ending) {
    return handoffs.stream().filter(audit -> audit.ending() == ending).count();
  }
}
