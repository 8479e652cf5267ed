package dev.baton.metadata.protocol;

/**
 * Identifies one state of a path, which never recurs.
 *
 * @param nodeVersion ZooKeeper's version, which restarts at 0 after a deletion, or {@link #ABSENT}
 * @param generation a counter that rises with each deletion of the path, and of some others
 */
public record PageVersion(int nodeVersion, int generation) {
  public static final int ABSENT = -1;
}
