package dev.baton.ingest.warmup;

import dev.baton.common.ThreadEventLoop;
import dev.baton.ingest.decode.BatchEncoder;
import dev.baton.ingest.decode.Submission;
import java.util.List;

/**
 * Encodes sample requests before a node is ready, so that the JVM compiles the decoders. A
 * restarted node gets its full share of the load at once, and interpreted decoders on every core
 * would then starve the compiler for many seconds. See journal/ingest-cold-start.md.
 */
public final class EncoderWarmUp {
  private static final long DURATION_MS = 2_000;
  private static final int MAX_BODY_BYTES = 1 << 20;

  /** Mostly small, because code that runs once per request needs thousands of calls. */
  private static final List<Integer> EVENT_COUNTS = List.of(1, 1, 1, 1, 2, 2, 3, 5, 12, 120);

  private EncoderWarmUp() {}

  /** Blocks for about two seconds. */
  public static void encodeSamples() {
    long endMs = ThreadEventLoop.readMonotonicMs() + DURATION_MS;
    List<Submission> requests =
        EVENT_COUNTS.stream().flatMap(new SampleRequests()::generateRequests).toList();
    try (BatchEncoder encoder = new BatchEncoder(MAX_BODY_BYTES)) {
      while (ThreadEventLoop.readMonotonicMs() < endMs) {
        requests.forEach(encoder::encodeBatch);
      }
    }
  }
}
