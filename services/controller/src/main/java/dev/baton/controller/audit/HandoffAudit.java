package dev.baton.controller.audit;

import dev.baton.log.Checkpoint;
import dev.baton.log.EpochBoundary;
import dev.baton.log.route.Route;
import dev.baton.log.route.Segment;
import dev.baton.log.route.SegmentState;
import dev.baton.metadata.registry.ConsumerProgress;
import dev.baton.metadata.registry.PartitionProgress;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The end of one epoch as its writer, or the takeover that fenced it, recorded it, beside what each
 * consumer computed.
 *
 * @param source the log cluster of {@code epoch}
 * @param target the log cluster of {@code nextEpoch}
 * @param reason why the epoch was evacuated
 * @param consumers omits those that started after the boundary, or followed a lost marker
 */
public record HandoffAudit(
    int partition,
    int epoch,
    int nextEpoch,
    String source,
    String target,
    long sequence,
    String checksum,
    @Nullable Ending ending,
    @Nullable String reason,
    List<ConsumerResult> consumers) {
  /** How an epoch ended other than by a marker or a fence. */
  public enum Ending {
    EVACUATED,
    ABANDONED
  }

  /**
   * How a consumer's boundary compares with the writer's. A pending consumer has not committed it
   * yet.
   */
  public enum State {
    MATCHED,
    MISMATCHED,
    PENDING
  }

  /** One consumer's sequence and checksum at the boundary. */
  public record ConsumerResult(
      String consumer, State state, @Nullable Long sequence, @Nullable String checksum) {}

  /** Audits the end of each sealed segment of {@code route}, in epoch order. */
  public static List<HandoffAudit> auditRoute(Route route, List<ConsumerProgress> consumers) {
    List<HandoffAudit> audits = new ArrayList<>();
    for (int index = 0; index + 1 < route.segments().size(); index++) {
      Segment segment = route.segments().get(index);
      Segment successor = route.segments().get(index + 1);
      Checkpoint end = segment.end();
      if (end != null) {
        EpochBoundary expected =
            new EpochBoundary(segment.id().epoch(), end.sequence(), end.checksum());
        audits.add(
            new HandoffAudit(
                route.partition(),
                expected.epoch(),
                successor.id().epoch(),
                segment.logCluster(),
                successor.logCluster(),
                end.sequence(),
                HexFormat.of().toHexDigits(end.checksum()),
                determineEnding(segment.state()),
                segment.state() instanceof SegmentState.Evacuated evacuated
                    ? evacuated.reason()
                    : null,
                consumers.stream()
                    .flatMap(
                        consumer -> compareBoundary(consumer, route.partition(), expected).stream())
                    .filter(result -> !hasFollowedLostMarker(result, end))
                    .toList()));
      }
    }
    return audits;
  }

  public long countConsumers(State state) {
    return consumers.stream().filter(result -> result.state() == state).count();
  }

  /** The abandonment of a lost writer's segment may end it above a marker that a reader had. */
  private static boolean hasFollowedLostMarker(ConsumerResult result, Checkpoint end) {
    Long sequence = result.sequence();
    return end.position().offset() == SegmentState.Abandoned.UNKNOWN_OFFSET
        && sequence != null
        && sequence < end.sequence();
  }

  private static @Nullable Ending determineEnding(SegmentState state) {
    return switch (state) {
      case SegmentState.Evacuated _ -> Ending.EVACUATED;
      case SegmentState.Abandoned _ -> Ending.ABANDONED;
      default -> null;
    };
  }

  private static Optional<ConsumerResult> compareBoundary(
      ConsumerProgress consumer, int partition, EpochBoundary expected) {
    PartitionProgress progress = consumer.partitions().get(partition);
    if (progress == null) {
      return Optional.empty();
    }
    for (EpochBoundary actual : progress.boundaries()) {
      if (actual.epoch() == expected.epoch()) {
        return Optional.of(
            new ConsumerResult(
                consumer.key(),
                actual.equals(expected) ? State.MATCHED : State.MISMATCHED,
                actual.sequence(),
                HexFormat.of().toHexDigits(actual.checksum())));
      }
    }
    return progress.checkpoint().position().epoch() <= expected.epoch()
        ? Optional.of(new ConsumerResult(consumer.key(), State.PENDING, null, null))
        : Optional.empty();
  }
}
