package dev.baton.controller.traffic;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * One element of {@code GET /admin/usage}.
 *
 * @param ackedEvents exact, as is {@code ackedBytes}; a recognized resend is not counted
 * @param ackedBytes the size of the encoded batches in the log
 * @param storedBytes absent while no replica of one of its partitions reports
 * @param refusedRequests counted by the running nodes since they started, as are the queries
 */
public record UsageView(
    String name,
    double eventsPerSecond,
    long bytesPerSecond,
    long ackedEvents,
    long ackedBytes,
    @Nullable Long storedBytes,
    long refusedRequests,
    long queries,
    double querySeconds,
    int writePartitionCount) {
  static final Comparator<UsageView> LARGEST_FIRST =
      Comparator.comparingDouble(UsageView::eventsPerSecond)
          .thenComparingLong(UsageView::ackedEvents)
          .reversed()
          .thenComparing(UsageView::name);
}
