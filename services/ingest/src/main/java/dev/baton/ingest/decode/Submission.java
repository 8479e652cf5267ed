package dev.baton.ingest.decode;

import dev.baton.common.FeatureGate;

/**
 * An authenticated request whose body has arrived.
 *
 * @param idempotencyKey empty if the client sent none
 * @param featureLevel the cluster's level at the arrival, which selects the format
 * @param keepsHiddenAttributes false on a cluster from before feature level 4, where a new field
 *     would split the stored metric series
 */
public record Submission(
    int environmentId,
    String idempotencyKey,
    BodyDecoder decoder,
    Compression compression,
    Slice body,
    long arrivalTimeMs,
    int featureLevel,
    boolean keepsHiddenAttributes) {
  public Submission(
      int environmentId,
      String idempotencyKey,
      BodyDecoder decoder,
      Compression compression,
      Slice body,
      long arrivalTimeMs) {
    this(
        environmentId,
        idempotencyKey,
        decoder,
        compression,
        body,
        arrivalTimeMs,
        FeatureGate.SUPPORTED_LEVEL,
        true);
  }

  FeatureGate features() {
    return () -> featureLevel;
  }
}
