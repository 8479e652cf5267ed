package dev.baton.log.write;

import static java.util.Objects.requireNonNull;

import dev.baton.log.Checkpoint;
import dev.baton.log.format.BinaryFields;
import dev.baton.log.segment.SegmentRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The latest confirmed records of one segment, each behind a {@link Header} in direct memory. The
 * heap holds nothing for a record, so no collection copies one. Confined to the writers' loop.
 */
final class RetainedSegment {
  /**
   * @param length the size of the record that follows
   * @param number orders the records of all segments of a node by age
   * @param end the prefix that ends with the record; null between the fragments of a batch
   */
  private record Header(long offset, int length, long number, @Nullable Checkpoint end) {
    static final int BYTES = 64;

    static Header decode(byte[] bytes) {
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      return new Header(
          buffer.getLong(),
          buffer.getInt(),
          buffer.getLong(),
          BinaryFields.readOptional(
              buffer,
              _ ->
                  new Checkpoint(
                      BinaryFields.readPosition(buffer), buffer.getLong(), buffer.getLong())));
    }

    byte[] encode() {
      byte[] bytes = new byte[BYTES];
      ByteBuffer buffer = ByteBuffer.wrap(bytes).putLong(offset).putInt(length).putLong(number);
      BinaryFields.writeBoolean(buffer, end != null);
      if (end != null) {
        BinaryFields.writePosition(buffer, end.position());
        buffer.putLong(end.sequence()).putLong(end.checksum());
      }
      return bytes;
    }

    int entryBytes() {
      return BYTES + length;
    }
  }

  private final PagedByteQueue entries;

  /** The first header of {@code entries}, which each eviction compares. */
  private @Nullable Header oldest;

  /** Where the entries begin. Null until a batch whose first fragments were removed has ended. */
  private @Nullable Checkpoint start;

  /** The position in {@code entries} from which no replica has read them. */
  private long unreadPosition;

  /** The position in {@code entries} from which no replica has flushed them. */
  private long unflushedPosition;

  /** Only users' consumers need the records below this offset. */
  private long committedOffset;

  /** The end of the last record that was added. */
  private long endOffset;

  /** The prefix after the last whole batch that was added. */
  private Checkpoint latestPrefix;

  RetainedSegment(PagePool pool, Checkpoint start) {
    this.endOffset = start.position().offset();
    this.latestPrefix = start;
    this.entries = new PagedByteQueue(pool);
    this.start = start;
  }

  long retainedBytes() {
    return entries.end() - entries.start();
  }

  long unreadBytes() {
    return entries.end() - unreadPosition;
  }

  long unflushedBytes() {
    return entries.end() - Math.min(unreadPosition, unflushedPosition);
  }

  long getOldestNumber() {
    return requireNonNull(oldest).number();
  }

  boolean isOldestCommitted() {
    return requireNonNull(oldest).offset() < committedOffset;
  }

  void markCommitted(long offset) {
    committedOffset = offset;
  }

  void markRead(long offset) {
    unreadPosition = skipEntries(unreadPosition, offset);
  }

  void markFlushed(long offset) {
    unflushedPosition = skipEntries(unflushedPosition, offset);
  }

  Optional<Checkpoint> findStart() {
    return Optional.ofNullable(start);
  }

  long endOffset() {
    return endOffset;
  }

  Checkpoint latestPrefix() {
    return latestPrefix;
  }

  /** Ignores a repeated record: a deposed writer may confirm one that was loaded from the log. */
  void addRecord(SegmentRecord record, @Nullable Checkpoint end, long number) {
    if (record.offset() < endOffset) {
      return;
    }
    endOffset = record.offset() + 1;
    latestPrefix = end == null ? latestPrefix : end;
    if (start == null) {
      start = end;
      return;
    }
    Header header = new Header(record.offset(), record.bytes().length, number, end);
    entries.appendBytes(header.encode());
    entries.appendBytes(record.bytes());
    if (oldest == null) {
      oldest = header;
    }
  }

  /** Removes the oldest record, or all fragments of the oldest batch. */
  void removeOldest() {
    do {
      Header removed = requireNonNull(oldest);
      entries.removeBelow(entries.start() + removed.entryBytes());
      unreadPosition = Math.max(unreadPosition, entries.start());
      unflushedPosition = Math.max(unflushedPosition, entries.start());
      start = removed.end();
      oldest = findHeader(entries.start());
    } while (start == null && oldest != null);
  }

  void removeBelow(long offset) {
    while (oldest != null && oldest.offset() < offset) {
      removeOldest();
    }
  }

  /**
   * Returns copies of consecutive records of about {@code maxBytes}, or none if the first is not
   * retained.
   */
  List<SegmentRecord> readRecords(long fromOffset, long endOffset, int maxBytes) {
    List<SegmentRecord> records = new ArrayList<>();
    if (start == null || fromOffset < start.position().offset()) {
      return records;
    }
    long byteCount = 0;
    Header header;
    for (long position = entries.start();
        (header = findHeader(position)) != null;
        position += header.entryBytes()) {
      if (header.offset() >= fromOffset) {
        byteCount += header.entryBytes();
        if (header.offset() >= endOffset || (byteCount > maxBytes && !records.isEmpty())) {
          break;
        }
        records.add(
            new SegmentRecord(
                header.offset(), entries.copyBytes(position + Header.BYTES, header.length())));
      }
    }
    return records;
  }

  /**
   * Returns the first position from {@code fromPosition} on that has no record below {@code
   * offset}.
   */
  private long skipEntries(long fromPosition, long offset) {
    long position = fromPosition;
    Header header;
    while ((header = findHeader(position)) != null && header.offset() < offset) {
      position += header.entryBytes();
    }
    return position;
  }

  private @Nullable Header findHeader(long position) {
    return position < entries.end()
        ? Header.decode(entries.copyBytes(position, Header.BYTES))
        : null;
  }
}
