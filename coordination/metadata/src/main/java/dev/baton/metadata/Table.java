package dev.baton.metadata;

import dev.baton.common.Json;

/**
 * A named map from keys to JSON values.
 *
 * @param bucketCount 0 stores each entry in its own ZooKeeper node. Otherwise entries are hashed
 *     into that many nodes, which suits many small entries that rarely change.
 */
public record Table<T>(String name, Class<T> valueType, int bucketCount) {
  /**
   * Stores {@code value} if the entry has {@code expectedVersion}, which may be {@link
   * Versioned#ABSENT}.
   */
  public Change put(String key, T value, long expectedVersion) {
    return new Change.Put(this, key, expectedVersion, Json.toBytes(value));
  }

  public Change put(int key, T value, long expectedVersion) {
    return put(formatKey(key), value, expectedVersion);
  }

  /** Returns the key of the entry of a partition or an environment. */
  public static String formatKey(int number) {
    return String.valueOf(number);
  }

  /** Deletes the entry if it has {@code expectedVersion}. */
  public Change delete(String key, long expectedVersion) {
    return new Change.Delete(this, key, expectedVersion);
  }

  /** Requires that the entry has {@code expectedVersion}. */
  public Change check(String key, long expectedVersion) {
    return new Change.Check(this, key, expectedVersion);
  }
}
