package dev.baton.controller.audit;

import dev.baton.metadata.Table;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The final audits of the latest segments that were dropped from one partition's route. */
public record AuditArchive(List<HandoffAudit> handoffs) {
  /** By decimal partition. */
  public static final Table<AuditArchive> TABLE = new Table<>("audit", AuditArchive.class, 0);

  private static final int MAX_HANDOFF_COUNT = 8;

  /** Adds {@code audits}. Over the size limit it evicts the oldest, and mismatches last. */
  public AuditArchive appendAudits(List<HandoffAudit> audits) {
    Comparator<HandoffAudit> byEpoch = Comparator.comparingInt(HandoffAudit::epoch);
    Comparator<HandoffAudit> byPriority =
        Comparator.comparing(
                (HandoffAudit audit) -> audit.countConsumers(HandoffAudit.State.MISMATCHED) > 0)
            .thenComparing(byEpoch);
    return new AuditArchive(
        Stream.concat(handoffs.stream(), audits.stream())
            .sorted(byPriority.reversed())
            .limit(MAX_HANDOFF_COUNT)
            .sorted(byEpoch)
            .toList());
  }
}
