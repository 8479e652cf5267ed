package dev.baton.log.write;

import static java.util.Objects.requireNonNull;

import dev.baton.common.UnavailableException;
import dev.baton.common.Versioned;
import dev.baton.log.Checkpoint;
import dev.baton.log.format.LogRecord;
import dev.baton.log.format.RecordCodec;
import dev.baton.log.route.Route;
import dev.baton.log.route.Segment;
import dev.baton.log.route.SegmentCopy;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies the retained records of one ended segment to a new segment, for a consumer that is behind.
 * It has one append in flight, and pauses after each unless the copy is urgent. Confined to the
 * context's loop.
 */
public final class SegmentCopier {
  /** A pause lasts this many times as long as the append before it, so a busy cluster gets less. */
  private static final int PAUSE_FACTOR = 3;

  private final WriterContext context;
  private final SegmentId sourceId;
  private final long endOffset;
  private final @Nullable SegmentCopy replacedCopy;
  private final OpenSegment target;
  private final BooleanSupplier isUrgent;
  private final List<SegmentCopy.Chunk> chunks = new ArrayList<>();

  private SegmentCopier(
      WriterContext context, Segment source, OpenSegment target, BooleanSupplier isUrgent) {
    this.replacedCopy = source.copy();
    this.isUrgent = isUrgent;
    this.context = context;
    this.sourceId = source.id();
    this.endOffset = requireNonNull(source.end()).position().offset();
    this.target = target;
  }

  /**
   * Completes once the route lists a copy of {@code source} from {@code start} on, or no longer
   * lists {@code source} with its present copy.
   */
  public static CompletableFuture<?> copySegment(
      WriterContext context,
      Segment source,
      Checkpoint start,
      String destination,
      BooleanSupplier isUrgent) {
    return OpenSegment.createSegment(
            context, source.id().partition(), source.id().epoch(), destination)
        .thenComposeAsync(
            target -> new SegmentCopier(context, source, target, isUrgent).copyFrom(start),
            context.loop());
  }

  private CompletableFuture<Versioned<Route>> copyFrom(Checkpoint start) {
    return appendChunks(start.position().offset())
        .thenCompose(_ -> target.appender().closeSegment())
        .thenCompose(_ -> RouteUpdate.readRoute(context, sourceId.partition()))
        .whenComplete((_, failure) -> {
          if (failure != null) {
            target.deleteUnlisted(context);
          }
        })
        .thenComposeAsync(
            base ->
                recordCopy(
                    base,
                    new SegmentCopy(
                        target.segment().id(), target.segment().logCluster(), start, chunks)),
            context.loop());
  }

  private CompletableFuture<Void> appendChunks(long fromOffset) {
    if (fromOffset >= endOffset) {
      return CompletableFuture.completedFuture(null);
    }
    List<SegmentRecord> records =
        context
            .retainedRecords()
            .readRecords(sourceId, fromOffset, endOffset, context.limits().maxGroupBytes());
    if (records.isEmpty()) {
      return CompletableFuture.failedFuture(
          new UnavailableException(
              "offset " + fromOffset + " of segment " + sourceId + " is no longer retained"));
    }
    long startMs = context.loop().monotonicMs();
    long nextOffset = records.getLast().offset() + 1;
    return target
        .appender()
        .appendRecord(RecordCodec.encodeRecord(new LogRecord.Copy(records)))
        .thenComposeAsync(
            copyOffset -> {
              chunks.add(new SegmentCopy.Chunk(nextOffset, copyOffset));
              CompletableFuture<Void> pause = new CompletableFuture<>();
              context
                  .loop()
                  .schedule(
                      isUrgent.getAsBoolean()
                          ? 0
                          : PAUSE_FACTOR * (context.loop().monotonicMs() - startMs),
                      () -> pause.complete(null));
              return pause.thenCompose(_ -> appendChunks(nextOffset));
            },
            context.loop());
  }

  private CompletableFuture<Versioned<Route>> recordCopy(Versioned<Route> base, SegmentCopy copy) {
    return RouteUpdate.updateRoute(
        context,
        base,
        List.of(context.retirementGuards().apply(copy.logCluster())),
        route ->
            route
                .findSegment(sourceId)
                .filter(
                    source -> source.acceptsCopy() && Objects.equals(source.copy(), replacedCopy))
                .map(source -> route.withSegment(source.withCopy(copy)))
                .orElse(route));
  }
}
