package dev.baton.controller.zookeeper;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * What a member knows of its own disk and of the others'.
 *
 * @param current the disk holds everything that this member has ever acknowledged
 * @param stamps by member index, including its own
 */
record MemberState(SyncRecord synced, boolean current, Map<Integer, DiskStamp> stamps) {
  MemberState withSynced(UnaryOperator<SyncRecord> update) {
    return new MemberState(update.apply(synced), current, stamps);
  }

  MemberState withCurrent(boolean isCurrent) {
    return new MemberState(synced, isCurrent, stamps);
  }

  /** Ignores a delayed {@code stamp} of the same disk. */
  MemberState withStamp(int memberIndex, DiskStamp stamp) {
    Map<Integer, DiskStamp> merged = new TreeMap<>(stamps);
    merged.merge(memberIndex, stamp, (known, _) -> known.isAtOrAfter(stamp) ? known : stamp);
    return new MemberState(synced, current, merged);
  }
}
