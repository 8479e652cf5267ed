package dev.baton.bookkeeper.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.baton.log.segment.SegmentId;
import dev.baton.metadata.Table;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.bookkeeper.client.api.LedgerMetadata.State;

/**
 * The metadata of the ledger that stores one segment. An entry's ID is the record's offset.
 *
 * @param bookies node names, one per zone, fixed for the life of the ledger
 * @param state recovery leaves {@code OPEN} before it fences any bookie, and nothing returns to it
 * @param end the segment's end, once closed
 * @param lengthBytes the size of all records, once closed
 * @param trimOffset the entries below it were confirmed, and may be discarded
 */
public record LedgerRecord(
    SegmentId segment,
    List<String> bookies,
    State state,
    long end,
    long lengthBytes,
    long trimOffset) {
  public static final int COPY_COUNT = 3;
  public static final int ACK_QUORUM = 2;

  /** Returns the table of the ledgers of {@code logCluster}, keyed by {@link #toKey}. */
  public static Table<LedgerRecord> getTable(String logCluster) {
    return new Table<>("ledgers-" + logCluster, LedgerRecord.class, 0);
  }

  /** Derives a 63-bit ledger ID, which saves a round trip to an ID allocator. */
  public static long toLedgerId(SegmentId segment) {
    return Hashing.farmHashFingerprint64().hashString(segment.toString(), UTF_8).asLong() >>> 1;
  }

  public static String toKey(long ledgerId) {
    return Long.toString(ledgerId);
  }

  public long ledgerId() {
    return toLedgerId(segment);
  }

  public boolean isClosed() {
    return state == State.CLOSED;
  }

  public LedgerRecord withState(State newState, long newEnd, long newLengthBytes) {
    return new LedgerRecord(segment, bookies, newState, newEnd, newLengthBytes, trimOffset);
  }

  public LedgerRecord withTrimOffset(long newTrimOffset) {
    return new LedgerRecord(segment, bookies, state, end, lengthBytes, newTrimOffset);
  }

  /** Returns those of {@code statuses}, by name, that belong to the peers of {@code bookie}. */
  public List<BookieStatus> selectPeers(String bookie, Map<String, BookieStatus> statuses) {
    return listPeers(bookie).stream().map(statuses::get).filter(Objects::nonNull).toList();
  }

  /** Returns the bookies other than {@code bookie}. */
  public List<String> listPeers(String bookie) {
    return bookies.stream().filter(name -> !name.equals(bookie)).toList();
  }
}
