package dev.baton.bench.event;

/** The content encoding of a request body. */
public enum Compression {
  NONE,
  /** Level 1, whose output is larger and slower to inflate than the default level's. */
  GZIP_FASTEST,
  /** Level 6, as stock clients use. */
  GZIP_DEFAULT
}
