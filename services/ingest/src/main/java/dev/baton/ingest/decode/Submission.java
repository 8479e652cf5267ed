package dev.baton.ingest.decode;

import dev.baton.common.FeatureGate;

/**
 * An authenticated request whose body has arrived.
 *
 * @param idempotencyKey empty if the client sent none
 * @param featureLevel the cluster's level at the arrival, which selects the format
 * @param minNewSeriesStartNs a metric series with an earlier start may have points from before
 *     feature level 4, so it must get no field that those lack
 */
public record Submission(
    int environmentId,
    String idempotencyKey,
    BodyDecoder decoder,
    Compression compression,
    Slice body,
    long arrivalTimeMs,
    int featureLevel,
    long minNewSeriesStartNs) {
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
        Long.MIN_VALUE);
  }

  FeatureGate features() {
    return () -> featureLevel;
  }
}
