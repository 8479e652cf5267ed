package dev.baton.metadata.registry;

/** A key of an environment, of which only the hash is stored. */
public record ApiKey(Kind kind, String hash) {
  /** What a key permits. */
  public enum Kind {
    INGEST,
    /** All that {@link #READ} permits, and changes of rules. */
    QUERY,
    /** Queries, exports and reads of rules. */
    READ
  }
}
