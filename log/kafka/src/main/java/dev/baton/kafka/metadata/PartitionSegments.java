package dev.baton.kafka.metadata;

import dev.baton.common.UnavailableException;
import dev.baton.log.LogMismatchException;
import dev.baton.log.segment.SegmentId;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The segments that one Kafka partition holds.
 *
 * @param logStart no segment needs the offsets below it, now or later
 */
public record PartitionSegments(long logStart, List<Extent> extents) {
  /**
   * Where a segment lies.
   *
   * @param firstOffset the first offset that it needs. Its first record from there on is confirmed,
   *     and is kept even if trimmed, because a fence starts from a confirmed record.
   * @param end its final end, once recorded
   * @param confirmedEnd an end that its appender has confirmed, and that a fence must reach
   */
  public record Extent(
      SegmentId id,
      long openOffset,
      long firstOffset,
      @Nullable Long end,
      @Nullable Long confirmedEnd) {}

  static final PartitionSegments EMPTY = new PartitionSegments(0, List.of());

  public Optional<Extent> findExtent(SegmentId id) {
    return extents.stream().filter(extent -> extent.id().equals(id)).findFirst();
  }

  public PartitionSegments withSegment(SegmentId id, long openOffset) {
    if (openOffset < logStart) {
      throw new UnavailableException(
          "segment %s would start at offset %d, but the log was trimmed to offset %d"
              .formatted(id, openOffset, logStart));
    }
    return new PartitionSegments(
        logStart,
        Stream.concat(
                extents.stream(), Stream.of(new Extent(id, openOffset, openOffset, null, null)))
            .toList());
  }

  /** Throws {@link LogMismatchException} if {@code end} would discard confirmed records. */
  public PartitionSegments withEnd(SegmentId id, long end) {
    return changeExtent(
        id,
        extent -> {
          if (extent.confirmedEnd() != null && end < extent.confirmedEnd()) {
            throw new LogMismatchException(
                "segment %s was shortened: offsets %d to %d were confirmed, but Kafka no longer has them"
                    .formatted(
                        id, Math.max(end, extent.openOffset() + 1), extent.confirmedEnd() - 1));
          }
          return new Extent(id, extent.openOffset(), extent.firstOffset(), end, null);
        });
  }

  public PartitionSegments withConfirmedEnd(SegmentId id, long confirmedEnd) {
    return changeExtent(
        id,
        extent ->
            extent.end() != null
                    || confirmedEnd <= Objects.requireNonNullElse(extent.confirmedEnd(), 0L)
                ? extent
                : new Extent(id, extent.openOffset(), extent.firstOffset(), null, confirmedEnd));
  }

  /** Permits fences to end the open segments wherever the log now ends. */
  public PartitionSegments withAcceptedLoss() {
    return new PartitionSegments(
        logStart,
        extents.stream()
            .map(extent ->
                new Extent(
                    extent.id(), extent.openOffset(), extent.firstOffset(), extent.end(), null))
            .toList());
  }

  public PartitionSegments withTrimOffset(SegmentId id, long offset) {
    return changeExtent(
        id,
        extent ->
            new Extent(
                id,
                extent.openOffset(),
                Math.max(extent.firstOffset(), offset - 1),
                extent.end(),
                extent.confirmedEnd()));
  }

  public PartitionSegments withoutSegment(SegmentId id, long claimOffset) {
    return withExtents(
        extents.stream().filter(extent -> !extent.id().equals(id)).toList(), claimOffset);
  }

  private PartitionSegments changeExtent(SegmentId id, UnaryOperator<Extent> change) {
    return withExtents(
        extents.stream()
            .map(extent -> extent.id().equals(id) ? change.apply(extent) : extent)
            .toList(),
        logStart);
  }

  private PartitionSegments withExtents(List<Extent> newExtents, long startIfEmpty) {
    return new PartitionSegments(
        Math.max(
            logStart,
            newExtents.stream().mapToLong(Extent::firstOffset).min().orElse(startIfEmpty)),
        newExtents);
  }
}
