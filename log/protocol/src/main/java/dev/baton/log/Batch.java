package dev.baton.log;

/**
 * The unit that the log stores whole or not at all.
 *
 * @param environmentId the owner of the events; 0 on a system partition
 * @param eventCount how many sequence numbers the batch takes
 * @param payload opaque to the log and never modified; one block on a data partition
 * @param isReplacement whether it repeats an earlier batch with this ID, which the replicas have
 *     lost.
 */
public record Batch(
    BatchId id, int environmentId, int eventCount, byte[] payload, boolean isReplacement) {
  public static final int MAX_PAYLOAD_BYTES = 96 << 20;

  public Batch(BatchId id, int environmentId, int eventCount, byte[] payload) {
    this(id, environmentId, eventCount, payload, false);
  }

  public Batch withPayload(byte[] newPayload) {
    return new Batch(id, environmentId, eventCount, newPayload, isReplacement);
  }

  public Batch markReplacement() {
    return new Batch(id, environmentId, eventCount, payload, true);
  }
}
