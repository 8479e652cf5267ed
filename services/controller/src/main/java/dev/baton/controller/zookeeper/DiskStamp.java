package dev.baton.controller.zookeeper;

import java.security.SecureRandom;

/**
 * One moment in the life of a member's disk. Peers remember the latest, and so expose an old disk.
 *
 * @param diskId random; replaced whenever the disk has to be synchronized under the guard
 * @param count advances on the disk before any peer hears of it
 */
public record DiskStamp(long diskId, long count) {
  static DiskStamp createRandom() {
    return new DiskStamp(new SecureRandom().nextLong(), 0);
  }

  DiskStamp advanceCount() {
    return new DiskStamp(diskId, count + 1);
  }

  boolean isAtOrAfter(DiskStamp other) {
    return diskId == other.diskId && count >= other.count;
  }
}
