package dev.baton.bench.event;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** The values of the current event that several fields share. Reused, and owned by one thread. */
final class EventDraft {
  private static final int[] SUCCESS_CODES = {200, 200, 200, 200, 200, 200, 201, 204, 304};
  private static final int[] CLIENT_ERROR_CODES = {400, 401, 403, 404, 404, 409, 429};
  private static final int[] SERVER_ERROR_CODES = {500, 500, 502, 503, 504};
  private static final int POD_COUNT_PER_SERVICE = 25;
  private static final int USER_COUNT = 2_000_000;
  private static final double MEDIAN_DURATION_US = 20_000;
  private static final long MAX_DURATION_US = 30_000_000;
  private static final long MAX_BATCHING_DELAY_NS = 1_000_000_000;
  private static final double MIN_LATENESS_NS = 120e9;
  private static final double MAX_LATENESS_NS = 6 * 3600e9;

  final SplittableRandom random;
  final boolean isJson;
  final List<Field> attributes = new ArrayList<>();
  SpanKind kind = SpanKind.HTTP_SERVER;
  long sendTimeNs;
  ServiceSchema service;
  long id;
  long podId;
  long traceIdHigh;
  long traceIdLow;
  long spanId;
  long parentSpanId;
  long startTimeNs;
  long durationUs;
  long userId;
  long objectId;
  int routeIndex;
  int statusCode;

  EventDraft(SplittableRandom random, ServiceSchema service, boolean isJson) {
    this.isJson = isJson;
    this.random = random;
    this.service = service;
  }

  void startResource(ServiceSchema newService) {
    service = newService;
    podId =
        new SplittableRandom(service.seed() + random.nextInt(POD_COUNT_PER_SERVICE)).nextLong()
            >>> 1;
    spanId = 0;
  }

  void startEvent(long eventId, long batchSendTimeNs) {
    sendTimeNs = batchSendTimeNs;
    id = eventId;
    boolean isChild = spanId != 0 && random.nextInt(4) == 0;
    parentSpanId = isChild ? spanId : random.nextLong();
    if (!isChild) {
      traceIdHigh = random.nextLong();
      traceIdLow = random.nextLong();
      userId = random.nextInt(USER_COUNT);
    }
    spanId = random.nextLong();
    objectId = random.nextInt(100_000_000);
    routeIndex = drawSkewedIndex(Outcome.ROUTE_COUNT);
    int percentile = random.nextInt(100);
    int[] codes =
        percentile < 2 ? SERVER_ERROR_CODES : percentile < 8 ? CLIENT_ERROR_CODES : SUCCESS_CODES;
    statusCode = codes[random.nextInt(codes.length)];
    // An odd duration never equals a rule's threshold, and an odd
    // time makes the batch self-identifying.
    durationUs =
        Math.min(
                MAX_DURATION_US,
                (long) (MEDIAN_DURATION_US * Math.exp(1.4 * random.nextGaussian())))
            | 1;
    startTimeNs = (sendTimeNs - durationUs * 1000 - random.nextLong(MAX_BATCHING_DELAY_NS)) | 1;
    if (service.isVaried() && random.nextInt(10) == 0) {
      double latenessNs =
          MIN_LATENESS_NS * Math.pow(MAX_LATENESS_NS / MIN_LATENESS_NS, random.nextDouble());
      startTimeNs = (startTimeNs - (long) latenessNs) | 1;
    }
    attributes.clear();
    service.getLayout().drawAttributes(this);
  }

  /** Returns how many span events the current span has. */
  int drawSpanEventCount() {
    return service.isVaried() && random.nextInt(25) == 0 ? random.nextInt(1, 4) : 0;
  }

  /** Moves on to the next event of the current span, which is stored as an event of its own. */
  void startSpanEvent() {
    id++;
    startTimeNs += 2 * random.nextLong(durationUs * 100);
  }

  /** Returns {@code fields} in the order in which the current service sends them. */
  List<Field> orderFields(List<Field> fields) {
    if (!service.hasRandomKeyOrder()) {
      return fields;
    }
    List<Field> shuffled = new ArrayList<>(fields);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }

  int drawArrayLength() {
    return 1 + drawSkewedIndex(6);
  }

  long drawLogUniform(int maxBits) {
    return random.nextLong(2L << random.nextInt(maxBits));
  }

  ServiceSchema.HttpRoute getRoute() {
    return service.routes().get(routeIndex);
  }

  boolean isError() {
    return statusCode >= 500;
  }

  /** Returns the OTLP status code: 1 is OK, 2 is ERROR. */
  int getSpanStatus() {
    return isError() ? 2 : 1;
  }

  /** Returns an index below {@code bound}; the probability falls linearly with the index. */
  int drawSkewedIndex(int bound) {
    int first = random.nextInt(bound);
    return Math.min(first, random.nextInt(bound));
  }
}
