package dev.baton.ingest.decode;

/**
 * An authenticated request whose body has arrived.
 *
 * @param idempotencyKey empty if the client sent none
 * @param isDefaultDatasetInId false while a resend may reach release 0.1.0, whose batch IDs lack it
 */
public record Submission(
    int environmentId,
    String idempotencyKey,
    BodyDecoder decoder,
    Compression compression,
    Slice body,
    long arrivalTimeMs,
    boolean isDefaultDatasetInId) {
  public Submission(
      int environmentId,
      String idempotencyKey,
      BodyDecoder decoder,
      Compression compression,
      Slice body,
      long arrivalTimeMs) {
    this(environmentId, idempotencyKey, decoder, compression, body, arrivalTimeMs, true);
  }
}
