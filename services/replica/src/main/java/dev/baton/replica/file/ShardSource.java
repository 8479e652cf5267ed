package dev.baton.replica.file;

import dev.baton.common.ConflictException;

/** Another copy of a partition: a peer's or a backup's. Calls block. */
public interface ShardSource {
  Manifest readManifest();

  /** Throws {@link ConflictException} if {@code file} has been merged or dropped. */
  byte[] readRange(FileInfo file, long offset, int length);
}
