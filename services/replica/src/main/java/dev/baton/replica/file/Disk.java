package dev.baton.replica.file;

import java.io.IOException;
import java.util.List;

/** The directories of a node's shard replicas. Calls block. Thread-safe. */
public interface Disk {
  /** Returns the partitions that have a directory. */
  List<Integer> listPartitions() throws IOException;

  /** Returns the directory of {@code partition}, which is created durably if it does not exist. */
  ShardDirectory openDirectory(int partition) throws IOException;
}
