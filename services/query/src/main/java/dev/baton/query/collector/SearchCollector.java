package dev.baton.query.collector;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.baton.block.Block;
import dev.baton.common.InvalidInputException;
import dev.baton.common.Json;
import dev.baton.query.limits.ScratchMemory;
import dev.baton.query.protocol.Frames;
import dev.baton.query.spec.Coverage;
import dev.baton.replica.StoredBlock;
import dev.baton.scan.MemoryMeter;
import dev.baton.scan.RowSelection;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The newest matching events. It keeps one more than the limit, to tell whether the answer is
 * truncated, and renders only those that it kept.
 */
final class SearchCollector implements Collector {
  /** A candidate, and later its entry among the rendered events. */
  private static final int CANDIDATE_BYTES = 96;

  private static final long MAX_EVENT_BYTES = 32 << 20;

  private record Candidate(long timeNs, Instant time, int partition, StoredBlock stored, int row) {}

  private record SortKey(long timeNs, int partition, long sequence) {}

  private record TimedKey(Instant time, SortKey key) {}

  private static final Comparator<Candidate> BLOCK_ORDER =
      Comparator.comparingInt(Candidate::partition)
          .thenComparingLong(candidate -> candidate.stored().endSequence());

  private final ScopeFilter scope;
  private final int limit;
  private final MemoryMeter memory;
  private final boolean isOldestFirst;
  private final PriorityQueue<Candidate> candidates =
      new PriorityQueue<>(
          Comparator.comparing(Candidate::time)
              .thenComparing(BLOCK_ORDER)
              .thenComparingInt(Candidate::row));
  private final NavigableMap<TimedKey, byte[]> events =
      new TreeMap<>(
          Comparator.comparing(TimedKey::time)
              .thenComparingInt(timed -> timed.key().partition())
              .thenComparingLong(timed -> timed.key().sequence()));
  private long byteCount;

  SearchCollector(ScopeFilter scope, int limit, boolean isOldestFirst, MemoryMeter memory) {
    this.memory = memory;
    this.scope = scope;
    this.limit = limit;
    this.isOldestFirst = isOldestFirst;
  }

  @Override
  public boolean addBlock(int partition, StoredBlock stored, RowSelection rows) {
    if (isTooOld(stored.header().maxTimeNs())) {
      return false;
    }
    Block block = stored.openBlock();
    scope.selectRows(block, rows);
    ExactTimes times = new ExactTimes(block, rows);
    long[] timesNs = rows.readValues(block.timeColumn()).longs();
    for (int position = rows.size() - 1; position >= 0; position--) {
      if (!isTooOld(timesNs[position])) {
        memory.addBytes(candidates.size() > limit ? 0 : CANDIDATE_BYTES);
        int row = rows.getRow(position);
        candidates.add(
            new Candidate(
                timesNs[position],
                times.getTime(position, timesNs[position]),
                partition,
                stored,
                row));
        if (candidates.size() > limit + 1) {
          candidates.remove();
        }
      }
    }
    return true;
  }

  /** Renders the candidates of one block. */
  @Override
  public boolean runDeferredStep() {
    Candidate first = candidates.peek();
    return first != null
        && ScratchMemory.runStep(
            first.stored().header(),
            () ->
                CorruptShardException.readPartition(first.partition(), () -> renderBlockOf(first)));
  }

  private boolean renderBlockOf(Candidate first) {
    Predicate<Candidate> isInBlock = candidate -> BLOCK_ORDER.compare(candidate, first) == 0;
    EventRenderer renderer = new EventRenderer(first.partition(), first.stored());
    for (Candidate candidate : candidates.stream().filter(isInBlock).toList()) {
      addEvent(
          new SortKey(
              candidate.timeNs(),
              candidate.partition(),
              renderer.addresses().getSequence(candidate.row())),
          renderer.renderEvent(candidate.row()));
    }
    return candidates.removeIf(isInBlock);
  }

  @Override
  public void writePartial(OutputStream output) throws IOException {
    for (Map.Entry<TimedKey, byte[]> event : events.entrySet()) {
      Frames.writeFrame(output, Json.toBytes(event.getKey().key()));
      Frames.writeFrame(output, event.getValue());
    }
  }

  @Override
  public void mergePartial(ByteBuffer partial) {
    while (partial.hasRemaining()) {
      addEvent(Json.parse(Frames.readFrame(partial), SortKey.class), Frames.readFrame(partial));
    }
  }

  @Override
  public PassResult finishPass(List<Coverage> coverage) {
    return new PassResult.Answer(coverage, this::writeAnswer);
  }

  private void writeAnswer(JsonGenerator json) throws IOException {
    List<byte[]> newestFirst = events.descendingMap().values().stream().limit(limit).toList();
    EventRenderer.writeEvents(json, isOldestFirst ? newestFirst.reversed() : newestFirst);
    json.writeBooleanField("truncated", events.size() > limit);
  }

  private boolean isTooOld(long timeNs) {
    return candidates.size() > limit && timeNs < candidates.element().timeNs();
  }

  private void addEvent(SortKey key, byte[] event) {
    long previousByteCount = byteCount;
    Instant time =
        ExactTimes.isClamped(key.timeNs())
            ? EventRenderer.parseTime(event)
            : Instant.EPOCH.plusNanos(key.timeNs());
    events.put(new TimedKey(time, key), event);
    byteCount += event.length;
    if (events.size() > limit + 1) {
      byteCount -= events.pollFirstEntry().getValue().length;
    }
    memory.addBytes(byteCount - previousByteCount);
    // Rows share dictionary entries, so one block's rendered events can exceed any heap.
    if (byteCount > MAX_EVENT_BYTES) {
      throw new InvalidInputException(
          "the matching events exceed %d MiB; search with a lower limit"
              .formatted(MAX_EVENT_BYTES >> 20));
    }
  }
}
