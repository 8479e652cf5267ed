package dev.baton.controller.abandon;

import static java.util.Objects.requireNonNull;

import dev.baton.common.UnavailableException;
import dev.baton.log.Checkpoint;
import dev.baton.log.SequenceRange;
import dev.baton.log.route.LostRange;
import dev.baton.log.route.Route;
import dev.baton.log.route.Segment;
import dev.baton.log.route.SegmentCopy;
import dev.baton.log.route.SegmentState;
import dev.baton.log.segment.SegmentId;
import dev.baton.logclient.protocol.AbandonMethods.SegmentKnowledge;
import dev.baton.metadata.registry.ConsumerProgress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one partition has lost with a log cluster, and what survives elsewhere.
 *
 * @param losses the segments of {@code route}, and their copies, that the cluster cannot serve.
 *     Each has its lost ranges, or none if it is lost whole
 * @param knowledge by lost segment, and then by the name of a live ingest node
 * @param intact what is left of a lost writer's last records
 * @param readerSequences by consumer key: what it has applied if it reports that, or else committed
 * @param stoppedReaderKeys replicas that the operator has given up, with what they had committed
 */
record PartitionDamage(
    Route route,
    boolean isSystem,
    Map<SegmentId, List<LostRange>> losses,
    Map<SegmentId, Map<String, SegmentKnowledge>> knowledge,
    @Nullable IntactPrefix intact,
    Map<String, Long> readerSequences,
    Set<String> stoppedReaderKeys) {
  /**
   * More events than a writer acks in an hour, so that no sequence is used twice. After a crash of
   * all nodes, only the consumers' last commits are known.
   */
  private static final long SEQUENCE_MARGIN = 1_000_000_000;

  /** The events of a lost segment that the ingest node {@code nodeName} has in memory. */
  record RetainedEvents(String nodeName, long firstSequence) {}

  PartitionDamage withIntactPrefix(@Nullable IntactPrefix prefix) {
    return new PartitionDamage(
        route, isSystem, losses, knowledge, prefix, readerSequences, stoppedReaderKeys);
  }

  /** Returns the damage with the copies that were recorded after the inspection. */
  PartitionDamage withCopiesOf(Route latest) {
    Route updated =
        route.withSegments(
            route.segments().stream()
                .map(segment ->
                    segment.withCopy(latest.findSegment(segment.id()).orElse(segment).copy()))
                .toList());
    return new PartitionDamage(
        updated, isSystem, losses, knowledge, intact, readerSequences, stoppedReaderKeys);
  }

  PartitionDamage withReaderSequences(Map<String, Long> sequences, Set<String> stoppedKeys) {
    return new PartitionDamage(route, isSystem, losses, knowledge, intact, sequences, stoppedKeys);
  }

  Set<SegmentId> lostIds() {
    return losses.keySet();
  }

  /** Returns the most that one node retains of {@code segment}, up to its end. */
  Optional<RetainedEvents> findRetainedEvents(Segment segment) {
    Checkpoint end = segment.end();
    return knowledge.getOrDefault(segment.id(), Map.of()).entrySet().stream()
        .filter(reply ->
            end == null
                ? reply.getValue().knowsEnd()
                : reply.getValue().retainedSequence() != reply.getValue().confirmedSequence())
        .map(reply -> new RetainedEvents(reply.getKey(), reply.getValue().retainedSequence()))
        .min(Comparator.comparingLong(RetainedEvents::firstSequence));
  }

  boolean isCurrentSegmentLost() {
    return losses.containsKey(route.currentSegment().id());
  }

  /** Returns the segment's writer, or else the node with the most batch IDs. */
  String selectNode() {
    return getCurrentKnowledge().entrySet().stream()
        .max(
            Map.Entry.comparingByValue(
                Comparator.comparing(SegmentKnowledge::knowsEnd)
                    .thenComparingLong(SegmentKnowledge::confirmedSequence)))
        .orElseThrow(() ->
            new UnavailableException(
                "no ingest node of partition " + route.partition() + " responds"))
        .getKey();
  }

  LossReport.PartitionLoss describeLostEnd() {
    long knownSequence = findHighestSequence();
    boolean isWriterLost = isWriterLost();
    long survivingSequence =
        isWriterLost ? Math.max(findReplicatedSequence(), getIntactSequence()) : knownSequence;
    return new LossReport.PartitionLoss(
        route.partition(),
        isSystem,
        isWriterLost,
        survivingSequence,
        knownSequence - survivingSequence,
        knownSequence + (isWriterLost ? SEQUENCE_MARGIN : 0));
  }

  List<LossReport.ConsumerLoss> listConsumerLosses() {
    List<SequenceRange> ranges = listLostRanges();
    List<LossReport.ConsumerLoss> losses = new ArrayList<>();
    readerSequences.forEach((consumer, sequence) -> {
      long lostCount =
          ranges.stream()
              .mapToLong(range ->
                  Math.max(0, range.endSequence() - Math.max(sequence, range.firstSequence())))
              .sum();
      if (lostCount > 0 || (isCurrentSegmentLost() && isWriterLost())) {
        losses.add(
            new LossReport.ConsumerLoss(
                consumer,
                route.partition(),
                ranges.stream()
                    .filter(range -> range.endSequence() > sequence)
                    .findFirst()
                    .map(range -> Math.max(sequence, range.firstSequence()))
                    .orElse(sequence),
                lostCount));
      }
    });
    return losses;
  }

  /**
   * Returns the lost events that no replica has, and whose batch IDs the partition's writer still
   * holds. The successor of a lost writer starts without them, and jobs resend no batch.
   */
  List<SequenceRange> listRangesWithLostIds() {
    if (isSystem || (isCurrentSegmentLost() && isWriterLost())) {
      return List.of();
    }
    return listUnreplicatedRanges();
  }

  /** Returns whether the memory of {@code nodeName} may hold lost events that a consumer needs. */
  boolean mayBeRetainedOn(String nodeName) {
    return !listConsumerLosses().isEmpty()
        && route.segments().stream()
            .anyMatch(segment ->
                losses.containsKey(segment.id())
                    && route.listWritersFrom(segment).contains(nodeName));
  }

  boolean hasReplicaOn(String nodeName) {
    return readerSequences.containsKey(
        ConsumerProgress.formatKey(ConsumerProgress.Kind.REPLICA, nodeName));
  }

  /** Returns the lost events that no replica has. Those of a lost writer have no known end. */
  List<SequenceRange> listUnreplicatedRanges() {
    long replicatedSequence = findReplicatedSequence();
    List<SequenceRange> ranges = listLostRanges();
    if (isCurrentSegmentLost() && isWriterLost()) {
      ranges.add(new SequenceRange(ranges.removeLast().firstSequence(), Long.MAX_VALUE));
    }
    return ranges.stream()
        .map(range ->
            new SequenceRange(
                Math.max(range.firstSequence(), replicatedSequence), range.endSequence()))
        .filter(range -> !range.isEmpty())
        .toList();
  }

  /**
   * Returns {@code latest} without lost copies, and with each lost segment as abandoned. The
   * successor of a lost writer has done that for the current segment.
   *
   * @param committedSequence no consumer needs the events below it
   */
  Route abandonEndedSegments(Route latest, long committedSequence) {
    return latest.withSegments(
        latest.segments().stream()
            .map(segment -> segment.withCopy(findSurvivingCopy(segment).orElse(null)))
            .map(segment -> abandonSegment(segment, committedSequence))
            .toList());
  }

  /** Returns the ended segments, with all that is left of the lost ones. */
  List<Segment> listPredecessors() {
    Route abandoned = abandonEndedSegments(route, Long.MIN_VALUE);
    return Optional.ofNullable(intact)
        .flatMap(prefix -> prefix.abandonPredecessor(route.currentSegment()))
        .map(abandoned::withSegment)
        .orElse(abandoned)
        .segments()
        .stream()
        .filter(segment -> segment.end() != null)
        .toList();
  }

  private Segment abandonSegment(Segment segment, long committedSequence) {
    List<LostRange> lostRanges = losses.get(segment.id());
    boolean isOwnEnd = !isWriterLost() && segment.state() instanceof SegmentState.Evacuated;
    if (lostRanges == null
        || (segment.id().epoch() >= route.currentSegment().id().epoch() && !isOwnEnd)) {
      return segment;
    }
    // A kept segment that they cannot repair leaves its servers unready.
    boolean isNeeded = findCopiedSequence(segment) > committedSequence;
    return segment.withState(
        new SegmentState.Abandoned(
            requireNonNull(segment.end()), isNeeded ? lostRanges : List.of()));
  }

  private Map<String, SegmentKnowledge> getCurrentKnowledge() {
    return knowledge.getOrDefault(route.currentSegment().id(), Map.of());
  }

  private long getIntactSequence() {
    return intact == null ? 0 : intact.end().sequence();
  }

  private long findReplicatedSequence() {
    String replicaPrefix = ConsumerProgress.formatKey(ConsumerProgress.Kind.REPLICA, "");
    return readerSequences.entrySet().stream()
        .filter(reader -> isSystem || reader.getKey().startsWith(replicaPrefix))
        .filter(reader -> !stoppedReaderKeys.contains(reader.getKey()))
        .mapToLong(Map.Entry::getValue)
        .max()
        .orElse(0);
  }

  private List<SequenceRange> listLostRanges() {
    List<SequenceRange> ranges = new ArrayList<>();
    long firstSequence = 0;
    for (Segment segment : route.withoutPending().segments()) {
      long endSequence = segment.end() == null ? findHighestSequence() : segment.end().sequence();
      List<LostRange> lostRanges = losses.get(segment.id());
      if (lostRanges != null) {
        long availableSequence =
            Math.min(
                findSurvivingCopy(segment).map(copy -> copy.start().sequence()).orElse(endSequence),
                findRetainedEvents(segment).map(RetainedEvents::firstSequence).orElse(endSequence));
        if (segment.end() == null && intact != null) {
          if (intact.successorStart() != null) {
            Checkpoint keptEnd = intact.predecessorEnd();
            ranges.add(
                new SequenceRange(
                    keptEnd == null ? firstSequence : keptEnd.sequence(),
                    intact.successorStart().sequence()));
          }
          ranges.add(new SequenceRange(intact.end().sequence(), endSequence));
        } else if (lostRanges.isEmpty()) {
          // An earlier abandonment has reported its gap at the end, which includes the margin.
          long storedSequence =
              segment.findLostSuffix().map(LostRange::firstSequence).orElse(endSequence);
          ranges.add(new SequenceRange(firstSequence, Math.min(availableSequence, storedSequence)));
        }
        for (LostRange range : lostRanges) {
          long first = Math.max(firstSequence, range.firstSequence());
          if (first < availableSequence) {
            ranges.add(
                new SequenceRange(first, Math.min(availableSequence, range.end().sequence())));
          }
        }
      }
      firstSequence = endSequence;
    }
    return ranges;
  }

  /** Returns the start of the surviving copy of an ended segment, or else the segment's end. */
  long findCopiedSequence(Segment segment) {
    return findSurvivingCopy(segment)
        .map(SegmentCopy::start)
        .orElseGet(() -> requireNonNull(segment.end()))
        .sequence();
  }

  private Optional<SegmentCopy> findSurvivingCopy(Segment segment) {
    return Optional.ofNullable(segment.copy()).filter(copy -> !losses.containsKey(copy.id()));
  }

  boolean isWriterLost() {
    return getCurrentKnowledge().values().stream().noneMatch(SegmentKnowledge::knowsEnd);
  }

  long findHighestSequence() {
    return Stream.of(
            getCurrentKnowledge().values().stream().map(SegmentKnowledge::confirmedSequence),
            readerSequences.values().stream(),
            route.findStartAfter(_ -> true).map(Checkpoint::sequence).stream())
        .flatMap(Function.identity())
        .reduce(getIntactSequence(), Math::max);
  }
}
