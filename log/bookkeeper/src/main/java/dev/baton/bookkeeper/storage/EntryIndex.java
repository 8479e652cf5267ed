package dev.baton.bookkeeper.storage;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Maps each stored entry to its run. It does no I/O. Thread-safe; its monitor also guards the runs
 * and the files.
 */
final class EntryIndex {
  /** An entry's run, and the run's locations unless only the index file has them. */
  record Lookup(EntryRun run, @Nullable ByteBuffer locations) {}

  private static final class Ledger {
    /** The live runs, by first offset. */
    final NavigableMap<Long, EntryRun> runs = new TreeMap<>();

    long trimOffset;
    long confirmedEnd;

    @Nullable EntryRun findRun(long offset) {
      Map.Entry<Long, EntryRun> floor = runs.floorEntry(offset);
      return floor != null && offset < floor.getValue().endOffset() ? floor.getValue() : null;
    }
  }

  private final Map<Long, Ledger> ledgers = new HashMap<>();
  private final Map<JournalFileName, JournalFile> files = new LinkedHashMap<>();

  /** Returns whether the entry is neither stored nor trimmed. */
  synchronized boolean needsEntry(long ledgerId, long offset) {
    Ledger ledger = ledgers.get(ledgerId);
    return ledger == null || (offset >= ledger.trimOffset && ledger.findRun(offset) == null);
  }

  synchronized JournalFile addFile(JournalFileName name) {
    return files.computeIfAbsent(name, JournalFile::new);
  }

  synchronized void addEntry(
      JournalFileName name, long ledgerId, long offset, EntryRun.Location location) {
    JournalFile file = addFile(name);
    Ledger ledger = getLedger(ledgerId);
    EntryRun run = ledger.findRun(offset - 1);
    if (run == null || !run.file.equals(file) || run.endOffset() != offset) {
      run = file.addRun(ledgerId, offset);
      ledger.runs.put(offset, run);
    }
    run.addEntry(location);
    file.addBytes(location.length());
  }

  /** Adds a whole file in one step. Its runs keep their ordinals, also where they are adjacent. */
  synchronized void addIndexedFile(JournalFileName name, List<IndexFile.Run> storedRuns) {
    JournalFile file = addFile(name);
    for (IndexFile.Run stored : storedRuns) {
      EntryRun run = file.addRun(stored.ledgerId(), stored.firstOffset());
      for (int index = 0; index < stored.entryCount(); index++) {
        run.addEntry(EntryRun.Location.readFrom(stored.locations(), index));
      }
      file.addBytes(run.byteCount());
      // A compacted copy replaces its original.
      EntryRun replaced = getLedger(run.ledgerId).runs.put(run.firstOffset, run);
      if (replaced != null) {
        releaseRun(replaced);
      }
    }
    markIndexed(file);
  }

  synchronized @Nullable Lookup findEntry(long ledgerId, long offset) {
    Ledger ledger = ledgers.get(ledgerId);
    EntryRun run = ledger == null || offset < ledger.trimOffset ? null : ledger.findRun(offset);
    return run == null ? null : new Lookup(run, run.getLocations());
  }

  /** Returns the highest stored offset, or -1. */
  synchronized long getLastOffset(long ledgerId) {
    Ledger ledger = ledgers.get(ledgerId);
    return ledger == null || ledger.runs.isEmpty()
        ? -1
        : ledger.runs.lastEntry().getValue().endOffset() - 1;
  }

  synchronized void raiseConfirmedEnd(long ledgerId, long confirmedEnd) {
    Ledger ledger = getLedger(ledgerId);
    ledger.confirmedEnd = Math.max(ledger.confirmedEnd, confirmedEnd);
  }

  synchronized long getConfirmedEnd(long ledgerId) {
    Ledger ledger = ledgers.get(ledgerId);
    return ledger == null ? 0 : ledger.confirmedEnd;
  }

  synchronized List<Long> listLedgerIds() {
    return List.copyOf(ledgers.keySet());
  }

  /** Releases the runs that lie wholly below {@code offset}. */
  synchronized void trimLedger(long ledgerId, long offset) {
    Ledger ledger = getLedger(ledgerId);
    ledger.trimOffset = Math.max(ledger.trimOffset, offset);
    while (!ledger.runs.isEmpty() && ledger.runs.firstEntry().getValue().endOffset() <= offset) {
      releaseRun(ledger.runs.pollFirstEntry().getValue());
    }
  }

  synchronized void deleteLedger(long ledgerId) {
    trimLedger(ledgerId, Long.MAX_VALUE);
    ledgers.remove(ledgerId);
  }

  /** Returns the files below {@code fileNumber} that pass {@code filter}. */
  synchronized List<JournalFile> listFiles(long fileNumber, Predicate<JournalFile> filter) {
    return files.values().stream()
        .filter(file -> file.name.number() < fileNumber)
        .filter(filter)
        .toList();
  }

  /** Returns the content of the index file that {@code file} does not have yet. */
  synchronized List<IndexFile.Run> exportRuns(JournalFile file) {
    return file.runs.stream()
        .map(run ->
            new IndexFile.Run(run.ledgerId, run.firstOffset, requireNonNull(run.getLocations())))
        .toList();
  }

  synchronized void markIndexed(JournalFile file) {
    file.hasIndexFile = true;
    file.runs.forEach(EntryRun::dropLocations);
  }

  synchronized List<EntryRun> listLiveRuns(JournalFile file) {
    return file.runs.stream().filter(this::isLive).toList();
  }

  synchronized void removeFile(JournalFile file) {
    files.remove(file.name);
  }

  private boolean isLive(EntryRun run) {
    Ledger ledger = ledgers.get(run.ledgerId);
    return ledger != null && run.equals(ledger.runs.get(run.firstOffset));
  }

  private Ledger getLedger(long ledgerId) {
    return ledgers.computeIfAbsent(ledgerId, _ -> new Ledger());
  }

  private static void releaseRun(EntryRun run) {
    run.file.releaseBytes(run.byteCount());
  }
}
