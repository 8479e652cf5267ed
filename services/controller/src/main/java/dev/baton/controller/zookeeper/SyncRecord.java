package dev.baton.controller.zookeeper;

import java.util.List;
import java.util.stream.Stream;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * What ZooKeeper's files must hold, kept outside them. A crash tears only what follows it, so
 * anything else that is missing is damage.
 *
 * @param snapshotZxid a snapshot at least this new exists
 * @param syncedZxids the last synced transaction of each epoch after that snapshot, ascending
 */
record SyncRecord(
    long acceptedEpoch, long currentEpoch, long snapshotZxid, List<Long> syncedZxids) {
  static final long NO_SNAPSHOT = -1;
  static final SyncRecord EMPTY = new SyncRecord(0, 0, NO_SNAPSHOT, List.of());

  SyncRecord withAcceptedEpoch(long epoch) {
    return new SyncRecord(epoch, currentEpoch, snapshotZxid, syncedZxids);
  }

  SyncRecord withCurrentEpoch(long epoch) {
    return new SyncRecord(acceptedEpoch, epoch, snapshotZxid, syncedZxids);
  }

  SyncRecord withSnapshot(long zxid) {
    return new SyncRecord(
        acceptedEpoch,
        currentEpoch,
        Math.max(snapshotZxid, zxid),
        syncedZxids.stream().filter(synced -> synced > zxid).toList());
  }

  /** Returns the record of a log that has grown, or will be truncated, to end at {@code zxid}. */
  SyncRecord withLogEnd(long zxid) {
    long epochStart = ZxidUtils.makeZxid(ZxidUtils.getEpochFromZxid(zxid), 0);
    return new SyncRecord(
        acceptedEpoch,
        currentEpoch,
        snapshotZxid,
        Stream.concat(
                syncedZxids.stream().filter(synced -> synced < epochStart),
                Stream.of(zxid).filter(end -> end > Math.max(epochStart, snapshotZxid)))
            .toList());
  }
}
