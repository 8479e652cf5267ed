package dev.baton.bookkeeper.storage;

import static java.util.Objects.requireNonNull;

import dev.baton.bookkeeper.client.StoredEntry;
import dev.baton.common.DurableFiles;
import dev.baton.common.Service;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A bookie's entries. An entry is readable as soon as it is added, and never changes. Thread-safe.
 */
public final class EntryStore implements Service {
  /** The smallest buffer that holds the largest entry with its padding. */
  public static final int MIN_BUFFER_BYTES = 16 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(EntryStore.class);

  private final EntryIndex index = new EntryIndex();
  private final JournalFiles files;
  private final Journal journal;
  private final AtomicLong addedEntryCount = new AtomicLong();

  /** The index has every entry of the files below this one. */
  private volatile long currentFileNumber;

  /**
   * Loads what {@code directory} holds. The latest {@code bufferBytes} are then read from memory.
   */
  public EntryStore(Path directory, int bufferBytes) throws IOException {
    Files.createDirectories(directory);
    DurableFiles.syncPath(requireNonNull(directory.toAbsolutePath().getParent()));
    files = new JournalFiles(directory, index);
    currentFileNumber = files.loadFiles();
    journal = new Journal(directory, currentFileNumber, bufferBytes);
  }

  /**
   * Copies {@code entry}, unless it is stored or trimmed already, and completes once it is durable.
   * Blocks while the disk is too far behind.
   */
  public CompletableFuture<Void> addEntry(ByteBuf entry) throws IOException, InterruptedException {
    // After a crash, a damaged entry would hide the later ones of its file.
    if (!StoredEntry.isIntact(entry)) {
      throw new IOException("an added entry fails its checksum");
    }
    long ledgerId = StoredEntry.getLedgerId(entry);
    long offset = StoredEntry.getOffset(entry);
    synchronized (this) {
      if (index.needsEntry(ledgerId, offset)) {
        long position = journal.appendEntry(entry);
        currentFileNumber = position / JournalFormat.FILE_BYTES;
        index.addEntry(
            new JournalFileName(currentFileNumber, 0),
            ledgerId,
            offset,
            new EntryRun.Location(
                (int) (position % JournalFormat.FILE_BYTES), entry.readableBytes()));
        index.raiseConfirmedEnd(ledgerId, StoredEntry.getConfirmedEnd(entry));
        addedEntryCount.incrementAndGet();
      }
      return journal.requestSync();
    }
  }

  /** Returns a copy of the entry, which the caller must release, or null if it is not stored. */
  public @Nullable ByteBuf readEntry(long ledgerId, long offset) throws IOException {
    try {
      return copyEntry(ledgerId, offset);
    } catch (NoSuchFileException _) {
      // The file was compacted or deleted after the lookup.
      return copyEntry(ledgerId, offset);
    }
  }

  public boolean containsEntry(long ledgerId, long offset) {
    return index.findEntry(ledgerId, offset) != null;
  }

  /** Returns the ledger's highest stored offset, or -1. */
  public long getLastOffset(long ledgerId) {
    return index.getLastOffset(ledgerId);
  }

  /** Returns the highest confirmed end among the entries that this process added. */
  public long getConfirmedEnd(long ledgerId) {
    return index.getConfirmedEnd(ledgerId);
  }

  public long getAddedEntryCount() {
    return addedEntryCount.get();
  }

  public List<Long> listLedgerIds() {
    return index.listLedgerIds();
  }

  /** Discards the entries below {@code offset}. A restart may bring some of them back. */
  public void trimLedger(long ledgerId, long offset) {
    index.trimLedger(ledgerId, offset);
  }

  /** Discards the ledger. A restart may bring some of its entries back. */
  public void deleteLedger(long ledgerId) {
    index.deleteLedger(ledgerId);
  }

  /**
   * Returns the space of discarded entries, and indexes complete files. One thread at a time calls
   * it.
   */
  public void maintainFiles(long monotonicMs) throws IOException {
    files.maintainFiles(Math.min(currentFileNumber, journal.getOpenFileNumber()), monotonicMs);
  }

  /** Returns whether a write has failed, after which only a new instance can add entries. */
  public boolean hasFailed() {
    return journal.hasFailed();
  }

  @Override
  public synchronized void close() {
    journal.close();
    try {
      if (!journal.hasFailed()) {
        files.writeIndexFiles(Long.MAX_VALUE);
      }
    } catch (IOException e) {
      LOG.warn("Cannot write an index, so the next start will rebuild it: {}", e.toString());
    }
  }

  private @Nullable ByteBuf copyEntry(long ledgerId, long offset) throws IOException {
    EntryIndex.Lookup lookup = index.findEntry(ledgerId, offset);
    if (lookup == null) {
      return null;
    }
    EntryRun run = lookup.run();
    JournalFileName name = run.file.name;
    ByteBuffer locations =
        lookup.locations() != null ? lookup.locations() : files.readLocations(run);
    EntryRun.Location location =
        EntryRun.Location.readFrom(locations, (int) (offset - run.firstOffset));
    long position = name.number() * JournalFormat.FILE_BYTES + location.position();
    ByteBuf copy = ByteBufAllocator.DEFAULT.directBuffer(location.length());
    try {
      if (name.generation() > 0 || !journal.copyFromMemory(position, location.length(), copy)) {
        files.readEntry(name, location, copy);
      }
      return copy.retain();
    } finally {
      copy.release();
    }
  }
}
