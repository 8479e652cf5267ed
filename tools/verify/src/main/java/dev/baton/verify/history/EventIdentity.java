package dev.baton.verify.history;

/**
 * The two integer fields that identify a generated event. The ID holds the batch ID and the index
 * in the batch. The fingerprint is a 24-bit hash of the ID, so that a sum over a billion events is
 * exact even as a double.
 */
public final class EventIdentity {
  public static final String ID_FIELD = "check.id";
  public static final String FINGERPRINT_FIELD = "check.fingerprint";
  public static final int FINGERPRINT_BITS = 24;
  private static final int INDEX_BITS = 13;

  private EventIdentity() {}

  /** {@code index} is below 8,192. */
  public static long composeId(long batchId, int index) {
    return (batchId << INDEX_BITS) | index;
  }

  public static long getBatchId(long eventId) {
    return eventId >>> INDEX_BITS;
  }

  public static int getIndex(long eventId) {
    return (int) (eventId & ((1 << INDEX_BITS) - 1));
  }

  /** Applies the SplitMix64 finalizer. */
  public static int computeFingerprint(long eventId) {
    long hash = (eventId ^ (eventId >>> 30)) * 0xbf58476d1ce4e5b9L;
    hash = (hash ^ (hash >>> 27)) * 0x94d049bb133111ebL;
    return (int) (hash >>> (Long.SIZE - FINGERPRINT_BITS));
  }
}
