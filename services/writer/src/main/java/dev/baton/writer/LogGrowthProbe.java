package dev.baton.writer;

import dev.baton.log.Position;
import dev.baton.log.route.Segment;
import dev.baton.log.write.WriterContext;
import org.jspecify.annotations.Nullable;

/**
 * Samples a partition's confirmed end, to tell an unreachable writer from a dead one. Confined to
 * the loop.
 */
final class LogGrowthProbe {
  private static final long SAMPLE_INTERVAL_MS = 400;

  private final WriterContext context;
  private final int partition;
  private final Runnable growthListener;
  private @Nullable Position lastEnd;
  private long nextSampleMs = Long.MIN_VALUE;

  LogGrowthProbe(WriterContext context, int partition, Runnable growthListener) {
    this.context = context;
    this.partition = partition;
    this.growthListener = growthListener;
  }

  void maybeSampleEnd() {
    if (context.loop().monotonicMs() >= nextSampleMs) {
      context
          .routes()
          .getCachedRoute(partition)
          .ifPresent(route -> sampleEnd(route.value().currentSegment()));
    }
  }

  private void sampleEnd(Segment segment) {
    int epoch = segment.id().epoch();
    Position previous = lastEnd != null && lastEnd.epoch() == epoch ? lastEnd : null;
    nextSampleMs = Long.MAX_VALUE;
    context
        .loop()
        .onCompletion(
            context.useReader(
                segment,
                reader -> reader.readConfirmedEnd(previous == null ? 0 : previous.offset())),
            endOffset -> {
              scheduleNextSample();
              lastEnd = new Position(epoch, endOffset);
              if (previous != null && endOffset > previous.offset()) {
                growthListener.run();
              }
            },
            _ -> scheduleNextSample());
  }

  private void scheduleNextSample() {
    nextSampleMs = context.loop().monotonicMs() + SAMPLE_INTERVAL_MS;
  }
}
