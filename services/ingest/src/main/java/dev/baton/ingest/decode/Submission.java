package dev.baton.ingest.decode;

import dev.baton.common.FeatureGate;

/**
 * An authenticated request whose body has arrived.
 *
 * @param idempotencyKey empty if the client sent none
 * @param featureLevel the cluster's level at the arrival, which selects the format
 */
public record Submission(
    int environmentId,
    String idempotencyKey,
    BodyDecoder decoder,
    Compression compression,
    Slice body,
    long arrivalTimeMs,
    int featureLevel,
    MetricOptions metricOptions) {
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
        MetricOptions.DEFAULT);
  }

  FeatureGate features() {
    return () -> featureLevel;
  }
}
