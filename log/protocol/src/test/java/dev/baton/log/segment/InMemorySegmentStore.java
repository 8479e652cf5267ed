package dev.baton.log.segment;

import dev.baton.common.ConflictException;
import dev.baton.common.UnavailableException;
import dev.baton.log.LogMismatchException;
import dev.baton.log.TrimmedRecordsException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** A thread-safe log cluster without faults whose futures are complete when they are returned. */
public final class InMemorySegmentStore implements SegmentStore {
  private static final class StoredSegment {
    final NavigableMap<Long, byte[]> records = new TreeMap<>();
    long end;
    long trimOffset;
    boolean sealed;
  }

  private final Map<SegmentId, StoredSegment> segments = new LinkedHashMap<>();
  private final LongSupplier offsetGaps;
  private volatile List<HealthCheck> health =
      List.of(new HealthCheck("zones", HealthCheck.Outcome.PASSED, "in memory", ""));

  private volatile Map<SegmentId, Long> lostOffsets = Map.of();
  private volatile ReadFilter readFilter =
      (_, records) -> CompletableFuture.completedFuture(records);

  /** Replaces the result of a read that has found records. */
  public interface ReadFilter {
    CompletableFuture<List<SegmentRecord>> filterRecords(SegmentId id, List<SegmentRecord> records);
  }

  /** Creates a store with consecutive offsets. */
  public InMemorySegmentStore() {
    this(() -> 0);
  }

  /** Creates a store that skips the next of {@code offsetGaps} offsets before each record. */
  public InMemorySegmentStore(LongSupplier offsetGaps) {
    this.offsetGaps = offsetGaps;
  }

  public void setHealth(List<HealthCheck> checks) {
    health = checks;
  }

  public void setReadFilter(ReadFilter filter) {
    readFilter = filter;
  }

  public void setLostOffsets(Map<SegmentId, Long> offsets) {
    lostOffsets = offsets;
  }

  @Override
  public CompletableFuture<Map<SegmentId, Long>> findLostOffsets() {
    return CompletableFuture.completedFuture(lostOffsets);
  }

  @Override
  public CompletableFuture<SegmentAppender> createSegment(SegmentId id) {
    return runLocked(() -> {
      StoredSegment segment = new StoredSegment();
      if (segments.putIfAbsent(id, segment) != null) {
        throw new ConflictException("segment " + id + " already exists");
      }
      return new Appender(id, segment);
    });
  }

  @Override
  public CompletableFuture<Long> fenceSegment(SegmentId id) {
    return runLocked(() -> {
      getSegment(id).sealed = true;
      return getSegment(id).end;
    });
  }

  @Override
  public CompletableFuture<LaterSegments.Result> searchSegments(LaterSegments later) {
    return runLocked(() ->
        new LaterSegments.Result(
            segments.keySet().stream()
                .filter(id ->
                    getSegment(id).records.entrySet().stream()
                        .anyMatch(record ->
                            later.isLaterBatch(
                                id, new SegmentRecord(record.getKey(), record.getValue()))))
                .findFirst()
                .orElse(null),
            null));
  }

  @Override
  public SegmentReader openReader(SegmentId id) {
    return new Reader(id);
  }

  @Override
  public CompletableFuture<Void> trimSegment(SegmentId id, long offset) {
    return runLocked(() -> {
      StoredSegment segment = getSegment(id);
      Long lastTrimmed = segment.records.lowerKey(offset);
      if (lastTrimmed != null) {
        segment.trimOffset = lastTrimmed + 1;
      }
      segment.records.headMap(offset).clear();
      return null;
    });
  }

  @Override
  public CompletableFuture<Void> deleteSegment(SegmentId id) {
    return runLocked(() -> {
      StoredSegment segment = segments.remove(id);
      if (segment != null) {
        segment.sealed = true;
      }
      return null;
    });
  }

  @Override
  public CompletableFuture<List<SegmentId>> listSegments() {
    return runLocked(() -> List.copyOf(segments.keySet()));
  }

  @Override
  public CompletableFuture<Availability> probeServers(long timeoutMs) {
    return CompletableFuture.completedFuture(Availability.ALL_SERVERS);
  }

  @Override
  public CompletableFuture<List<HealthCheck>> checkHealth() {
    return runLocked(() -> health);
  }

  @Override
  public void close() {}

  private StoredSegment getSegment(SegmentId id) {
    StoredSegment segment = segments.get(id);
    if (segment == null) {
      throw new LogMismatchException("segment " + id + " does not exist");
    }
    return segment;
  }

  private synchronized <T> CompletableFuture<T> runLocked(Supplier<T> operation) {
    return CompletableFuture.supplyAsync(operation, Runnable::run);
  }

  private final class Appender implements SegmentAppender {
    private final SegmentId id;
    private final StoredSegment segment;

    Appender(SegmentId id, StoredSegment segment) {
      this.id = id;
      this.segment = segment;
    }

    @Override
    public CompletableFuture<Long> appendRecord(byte[] record) {
      if (record.length > MAX_RECORD_BYTES) {
        throw new IllegalArgumentException("record has " + record.length + " bytes");
      }
      return runLocked(() -> {
        if (segment.sealed) {
          throw new UnavailableException("segment " + id + " is sealed");
        }
        long offset = segment.end + offsetGaps.getAsLong();
        segment.records.put(offset, record);
        segment.end = offset + 1;
        return offset;
      });
    }

    @Override
    public CompletableFuture<Void> closeSegment() {
      return runLocked(() -> {
        segment.sealed = true;
        return null;
      });
    }
  }

  private final class Reader implements SegmentReader {
    private final SegmentId id;

    Reader(SegmentId id) {
      this.id = id;
    }

    @Override
    public CompletableFuture<List<SegmentRecord>> readRecords(
        long fromOffset, long endOffset, int maxBytes) {
      return runLocked(
              () -> {
                StoredSegment segment = getSegment(id);
                if (fromOffset < segment.trimOffset) {
                  throw new TrimmedRecordsException(
                      "offset " + fromOffset + " of segment " + id + " was trimmed");
                }
                if (fromOffset >= endOffset || endOffset > segment.end) {
                  throw new LogMismatchException(
                      "segment %s does not hold offsets %d to %d"
                          .formatted(id, fromOffset, endOffset));
                }
                List<SegmentRecord> records = new ArrayList<>();
                long byteCount = 0;
                for (Map.Entry<Long, byte[]> entry :
                    segment.records.subMap(fromOffset, endOffset).entrySet()) {
                  byteCount += entry.getValue().length;
                  if (byteCount > maxBytes && !records.isEmpty()) {
                    break;
                  }
                  records.add(new SegmentRecord(entry.getKey(), entry.getValue()));
                }
                return records;
              })
          .thenCompose(records ->
              records.isEmpty()
                  ? CompletableFuture.completedFuture(records)
                  : readFilter.filterRecords(id, records));
    }

    @Override
    public CompletableFuture<Long> readConfirmedEnd(long knownEnd) {
      return runLocked(() -> getSegment(id).end);
    }

    @Override
    public void close() {}
  }
}
