package dev.baton.bookkeeper.client;

import com.google.common.collect.Maps;
import dev.baton.bookkeeper.metadata.LedgerRecord;
import dev.baton.bookkeeper.metadata.StoredLedgers;
import dev.baton.common.BatonException;
import dev.baton.common.CorruptDataException;
import dev.baton.common.Futures;
import dev.baton.common.UnavailableException;
import dev.baton.engine.LogServerSettings;
import dev.baton.log.format.LogRecord;
import dev.baton.log.format.RecordCodec;
import dev.baton.log.segment.Availability;
import dev.baton.log.segment.LaterSegments;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** One search of the bookies' disks for {@link LaterSegments}. Calls block. */
final class LedgerSearch {
  private static final int BATCH_BYTES = 1 << 20;

  private final BookieConnections connections;
  private final LaterSegments later;
  private final Map<String, StoredLedgers> ledgersByBookie = new HashMap<>();

  LedgerSearch(BookieConnections connections, LaterSegments later) {
    this.connections = connections;
    this.later = later;
  }

  /** A confirmed entry is in two zones, so the bookies of one zone may be down or empty. */
  LaterSegments.Result searchLedgers(List<LedgerRecord> listed) {
    Map<String, String> zonesByUnusableBookie = new TreeMap<>();
    for (LogServerSettings.Server server : connections.listServers()) {
      if (!loadLedgers(server.name())) {
        zonesByUnusableBookie.put(server.name(), server.zone());
      }
    }
    Map<Long, Long> lastOffsets = new HashMap<>();
    ledgersByBookie
        .values()
        .forEach(stored ->
            stored.lastOffsets().forEach((id, offset) -> lastOffsets.merge(id, offset, Math::max)));
    listed.stream()
        .filter(ledger -> !later.includesSegment(ledger.segment()))
        .forEach(ledger -> lastOffsets.remove(ledger.ledgerId()));
    return new LaterSegments.Result(
        lastOffsets.entrySet().stream()
            .flatMap(ledger ->
                readSegmentId(ledger.getKey())
                    .filter(id -> hasLaterBatch(id, ledger.getValue()))
                    .stream())
            .findFirst()
            .orElse(null),
        Availability.hasQuorum(List.copyOf(zonesByUnusableBookie.values()))
            ? "servers %s do not answer, or have started on empty or old disks"
                .formatted(zonesByUnusableBookie.keySet())
            : null);
  }

  /** Returns whether {@code bookie} has listed all ledgers that it ever stored and must keep. */
  private boolean loadLedgers(String bookie) {
    try {
      StoredLedgers stored = Futures.awaitResult(connections.readStoredLedgers(bookie));
      ledgersByBookie.put(bookie, stored);
      return !stored.startedStale();
    } catch (UnavailableException _) {
      return false;
    }
  }

  /** A bookie trims a header only long after it has stored that it saw the segment's route. */
  private Optional<SegmentId> readSegmentId(long ledgerId) {
    Optional<SegmentRecord> first = readRecords(ledgerId, 0, 1).stream().findFirst();
    try {
      return first.map(record ->
          RecordCodec.decodeRecord(new SegmentId(-1, 0, ledgerId), record)
                  instanceof LogRecord.Header header
              ? header.id()
              : null);
    } catch (CorruptDataException _) {
      // The entry has passed its own checksum, so no writer of a partition appended it.
      return Optional.empty();
    }
  }

  private boolean hasLaterBatch(SegmentId id, long lastOffset) {
    long offset = 1;
    while (later.includesSegment(id) && offset <= lastOffset) {
      List<SegmentRecord> records =
          readRecords(LedgerRecord.toLedgerId(id), offset, lastOffset + 1);
      if (records.stream().anyMatch(record -> later.isLaterBatch(id, record))) {
        return true;
      }
      offset += Math.max(1, records.size());
    }
    return false;
  }

  /** Returns no record if no bookie has the first, and throws if one that may have it fails. */
  private List<SegmentRecord> readRecords(long ledgerId, long fromOffset, long endOffset) {
    EntryRange range = new EntryRange(ledgerId, fromOffset, endOffset, BATCH_BYTES, false);
    List<BatonException> failures = new ArrayList<>();
    for (String bookie :
        Maps.filterValues(ledgersByBookie, stored -> stored.lastOffsets().containsKey(ledgerId))
            .keySet()) {
      try {
        List<StoredEntry> entries = Futures.awaitResult(connections.readEntries(bookie, range));
        if (!entries.isEmpty()) {
          return entries.stream()
              .map(entry -> new SegmentRecord(entry.offset(), entry.payload()))
              .toList();
        }
      } catch (BatonException e) {
        failures.add(e);
      }
    }
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
    return List.of();
  }
}
