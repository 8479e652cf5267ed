package dev.baton.scan.aggregate;

import dev.baton.common.ConflictException;

/**
 * A calculation has met data points whose increases or buckets it was not set up to derive. It
 * reaches a coordinator as a {@link ConflictException}, and a user only at feature level 1.
 */
public final class DerivedMetricException extends ConflictException {
  DerivedMetricException(String field) {
    super("a calculation on the cumulative counter or histogram \"%s\"".formatted(field));
  }
}
