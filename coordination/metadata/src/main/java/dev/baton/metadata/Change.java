package dev.baton.metadata;

/** One conditional step of a metadata transaction; {@link Table} creates them. */
public sealed interface Change {
  Table<?> table();

  String key();

  long expectedVersion();

  /** Creates or replaces an entry. */
  record Put(Table<?> table, String key, long expectedVersion, byte[] json) implements Change {}

  /** Deletes an entry. */
  record Delete(Table<?> table, String key, long expectedVersion) implements Change {}

  /** Only tests an entry's version. */
  record Check(Table<?> table, String key, long expectedVersion) implements Change {}
}
