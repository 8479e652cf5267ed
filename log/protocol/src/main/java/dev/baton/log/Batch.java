package dev.baton.log;

/**
 * The unit that the log stores whole or not at all.
 *
 * @param environmentId the owner of the events; 0 on a system partition
 * @param eventCount how many sequence numbers the batch takes
 * @param payload opaque to the log and never modified; one block on a data partition
 */
public record Batch(BatchId id, int environmentId, int eventCount, byte[] payload) {
  public static final int MAX_PAYLOAD_BYTES = 96 << 20;
}
