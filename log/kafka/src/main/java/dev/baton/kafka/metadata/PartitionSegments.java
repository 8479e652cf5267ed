package dev.baton.kafka.metadata;

import dev.baton.common.UnavailableException;
import dev.baton.log.segment.SegmentId;
import java.util.List;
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
   */
  public record Extent(SegmentId id, long openOffset, long firstOffset, @Nullable Long end) {}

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
        Stream.concat(extents.stream(), Stream.of(new Extent(id, openOffset, openOffset, null)))
            .toList());
  }

  public PartitionSegments withEnd(SegmentId id, long end) {
    return changeExtent(
        id, extent -> new Extent(id, extent.openOffset(), extent.firstOffset(), end));
  }

  public PartitionSegments withTrimOffset(SegmentId id, long offset) {
    return changeExtent(
        id,
        extent ->
            new Extent(
                id, extent.openOffset(), Math.max(extent.firstOffset(), offset - 1), extent.end()));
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
