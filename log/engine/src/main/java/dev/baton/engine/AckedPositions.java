package dev.baton.engine;

/**
 * A log server's record, outside its volume, of how far it has acknowledged each of its logs. The
 * engine defines the indexes and the positions, which must grow with the log.
 */
public interface AckedPositions {
  /** For a store that is not part of a log server. */
  AckedPositions NONE =
      new AckedPositions() {
        @Override
        public void verifyPosition(int index, long storedPosition) {}

        @Override
        public void recordPosition(int index, long position) {}
      };

  /**
   * Compares what the disk has with the record, and durably notes a rollback. Call it at a start,
   * before the log changes.
   */
  void verifyPosition(int index, long storedPosition);

  /** Call it before the acknowledgment, on one thread at a time per index. Non-blocking. */
  void recordPosition(int index, long position);
}
