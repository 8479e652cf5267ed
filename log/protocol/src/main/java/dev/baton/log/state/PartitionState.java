package dev.baton.log.state;

import dev.baton.log.Checkpoint;
import dev.baton.log.Position;
import dev.baton.log.format.IdRun;
import dev.baton.log.format.RecordState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What a writer needs to continue a partition after a confirmed prefix. It holds nothing
 * unconfirmed, so it stays valid when its writer fails, and a node keeps it as a standby. The
 * prefix never ends between fragments of a batch that may still count. Confined to one event loop.
 */
public final class PartitionState {
  private static final int MAX_DELTA_COUNT = 64;

  private final DeduplicationWindow window = new DeduplicationWindow();
  private final EnvironmentTable environments = new EnvironmentTable();
  private final long windowMs;

  /** The batch count at the end of each recent delta. */
  private final NavigableMap<Long, Long> batchCountsBySequence = new TreeMap<>();

  private Position end = Checkpoint.START.position();
  private RecordState stamp = RecordState.INITIAL;

  /**
   * Creates the state of the empty prefix; it keeps each batch ID for {@code windowMs} of log time.
   */
  public PartitionState(long windowMs) {
    this.windowMs = windowMs;
  }

  public DeduplicationWindow window() {
    return window;
  }

  public EnvironmentTable environments() {
    return environments;
  }

  public Position end() {
    return end;
  }

  public RecordState stamp() {
    return stamp;
  }

  public Checkpoint checkpoint() {
    return stamp.toCheckpoint(end);
  }

  /**
   * Extends the prefix to {@code newEnd}; {@code runs}, in index order, have the IDs that it lacks.
   */
  public void extendPrefix(List<IdRun> runs, Position newEnd, RecordState newStamp) {
    if (newEnd.compareTo(end) > 0) {
      runs.forEach(window::addRun);
      window.addRun(new IdRun(newStamp.batchCount(), newStamp.logTimeMs(), new long[0]));
      window.expireIds(newStamp.logTimeMs() - windowMs);
      end = newEnd;
      stamp = newStamp;
    }
  }

  /** Returns the delta for a standby whose window ends at {@code fromIndex}. */
  public StateDelta createDelta(long fromIndex, int maxIdCount) {
    long missingCount = Math.min(window.idCount(), window.endIndex() - fromIndex);
    return new StateDelta(
        window.copyRuns(fromIndex, maxIdCount),
        missingCount <= maxIdCount,
        end,
        stamp,
        environments.copyEntries(fromIndex));
  }

  /** Applies a delta that was created for this state's window as it is or was earlier. */
  public void applyDelta(StateDelta delta) {
    delta.runs().forEach(window::addRun);
    environments.mergeEntries(delta.environments());
    if (delta.isComplete()) {
      extendPrefix(List.of(), delta.end(), delta.stamp());
      batchCountsBySequence.put(delta.stamp().sequence(), delta.stamp().batchCount());
      if (batchCountsBySequence.size() > MAX_DELTA_COUNT) {
        batchCountsBySequence.pollFirstEntry();
      }
    }
  }

  /**
   * Returns a new state in which {@code epoch} continues from the abandoned {@code gapEnd}. It
   * keeps only IDs that are known to lie below {@code survivingSequence}, so that the resend of a
   * lost batch is stored.
   */
  public PartitionState copyAcrossGap(long survivingSequence, Checkpoint gapEnd, int epoch) {
    Map.Entry<Long, Long> delta = batchCountsBySequence.floorEntry(survivingSequence);
    long endIndex =
        stamp.sequence() <= survivingSequence
            ? stamp.batchCount()
            : delta == null ? 0 : delta.getValue();
    long firstIndex = window.endIndex() - window.idCount();
    RecordState start = RecordState.afterGap(gapEnd, epoch, new Position(epoch, 0));
    List<IdRun> runs = new ArrayList<>();
    long batchCount = start.batchCount();
    for (IdRun run : window.copyRuns(firstIndex, (int) Math.max(0, endIndex - firstIndex))) {
      runs.add(new IdRun(batchCount, run.logTimeMs(), run.words()));
      batchCount += run.idCount();
    }
    PartitionState copy = new PartitionState(windowMs);
    copy.extendPrefix(
        runs,
        gapEnd.position(),
        new RecordState(
            start.sequence(),
            start.checksum(),
            batchCount,
            stamp.logTimeMs(),
            stamp.wallClockMs(),
            start.recoveryStart()));
    copy.environments.mergeEntries(
        environments.copyEntries(0).stream()
            .map(entry -> entry.withBatchCount(copy.stamp.batchCount()))
            .toList());
    return copy;
  }
}
