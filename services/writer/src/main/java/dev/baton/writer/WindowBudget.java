package dev.baton.writer;

import java.util.List;
import java.util.LongSummaryStatistics;

/**
 * Shares a node's memory for deduplication windows. A second standby's copy only shortens a
 * takeover after two faults, so it is dropped before any writer has to refuse batches.
 */
record WindowBudget(long maxIdCount) {
  private static final double DROP_THRESHOLD = 0.9;
  private static final double RESUME_THRESHOLD = 0.8;

  /** Drops as many copies as needed, or resumes one that fits. */
  void adjustCopies(List<PartitionAgent> agents) {
    long idCount = summarizeWindows(agents).getSum();
    long freeIdCount = (long) (RESUME_THRESHOLD * maxIdCount) - idCount;
    agents.stream()
        .filter(agent -> agent.droppedIdCount() > 0 && agent.droppedIdCount() < freeIdCount)
        .findFirst()
        .ifPresent(PartitionAgent::resumeWindowReplication);
    for (PartitionAgent agent : agents) {
      if (idCount >= DROP_THRESHOLD * maxIdCount && agent.isSecondStandby()) {
        idCount -= agent.state().window().idCount();
        agent.stopWindowReplication();
      }
    }
  }

  /** Once the windows fill the budget, only those below the mean size may grow. */
  long computeLimitPerWindow(List<PartitionAgent> agents) {
    LongSummaryStatistics idCounts = summarizeWindows(agents);
    return idCounts.getSum() < maxIdCount ? maxIdCount : maxIdCount / idCounts.getCount();
  }

  static LongSummaryStatistics summarizeWindows(List<PartitionAgent> agents) {
    return agents.stream()
        .mapToLong(agent -> agent.state().window().idCount())
        .filter(count -> count > 0)
        .summaryStatistics();
  }
}
