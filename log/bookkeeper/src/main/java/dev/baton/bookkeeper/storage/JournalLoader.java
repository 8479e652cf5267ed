package dev.baton.bookkeeper.storage;

import static java.util.Objects.requireNonNull;

import dev.baton.bookkeeper.storage.EntryLoss.Evidence;
import dev.baton.common.CorruptDataException;
import dev.baton.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fills an {@link EntryIndex} from the disk, and compares that with the inventory. */
final class JournalLoader {
  /** An {@link EntryLoss} whose entries were in {@code fileNumber}, below {@code endPosition}. */
  private record FileLoss(
      String description, Evidence evidence, long fileNumber, int endPosition) {}

  private static final Logger LOG = LoggerFactory.getLogger(JournalLoader.class);

  private final Path directory;
  private final EntryIndex index;
  private final JournalInventory.Contents expected;
  private final EntryLoss.Listener listener;
  private final List<FileLoss> losses = new ArrayList<>();

  JournalLoader(
      Path directory,
      EntryIndex index,
      JournalInventory.Contents expected,
      EntryLoss.Listener listener) {
    this.directory = directory;
    this.index = index;
    this.expected = expected;
    this.listener = listener;
  }

  /** Returns the first file number that was never used. */
  long loadFiles() throws IOException {
    Map<Path, JournalFileName> paths = listPaths();
    NavigableMap<Long, JournalFileName> latest = new TreeMap<>();
    for (JournalFileName name : paths.values()) {
      if (paths.containsKey(name.resolveJournal(directory))) {
        latest.merge(
            name.number(),
            name,
            (left, right) -> left.generation() > right.generation() ? left : right);
      }
    }
    for (JournalFileName name : latest.values()) {
      loadFile(name);
    }
    long endNumber = expected.endNumber();
    for (JournalFileName name :
        Stream.concat(expected.entryCounts().keySet().stream(), paths.values().stream())
            .distinct()
            .toList()) {
      endNumber = Math.max(endNumber, name.number() + 1);
      if (!latest.containsKey(name.number())) {
        losses.add(
            new FileLoss(
                name.resolveJournal(directory) + " is missing",
                classifyEvidence(expected.entryCounts().containsKey(name)),
                name.number(),
                Integer.MAX_VALUE));
      }
    }
    for (FileLoss loss : losses) {
      listener.recordLoss(
          new EntryLoss(loss.description(), loss.evidence(), collectUnaffectedEnds(loss)));
    }
    for (JournalFileName name : latest.values()) {
      paths.remove(name.resolveJournal(directory));
      paths.remove(name.resolveIndex(directory));
    }
    // An interrupted compaction or deletion left these.
    for (Path path : paths.keySet()) {
      Files.delete(path);
    }
    DurableFiles.syncPath(directory);
    return endNumber;
  }

  private Map<Path, JournalFileName> listPaths() throws IOException {
    Map<Path, JournalFileName> paths = new HashMap<>();
    try (Stream<Path> listing = Files.list(directory)) {
      listing.forEach(path ->
          JournalFileName.parsePath(path)
              .ifPresentOrElse(
                  name -> paths.put(path, name),
                  () -> LOG.warn("Ignoring the unknown file {}", path)));
    }
    return paths;
  }

  private void loadFile(JournalFileName name) {
    int syncedCount = expected.entryCounts().getOrDefault(name, 0);
    Optional<List<IndexFile.Run>> runs = readIndex(name);
    if (runs.isPresent()
        && runs.get().stream().mapToInt(IndexFile.Run::entryCount).sum() >= syncedCount) {
      index.markIndexed(index.addRuns(name, runs.get()));
      return;
    }
    Optional<String> defect;
    boolean hasReadError;
    int lossEnd = Integer.MAX_VALUE;
    JournalFile file = index.addFile(name);
    try {
      // An add of an entry that is found here is acknowledged without another write.
      DurableFiles.syncPath(name.resolveJournal(directory));
      JournalScan scan =
          new JournalScan(directory, name, expected.isCurrent() && expected.endNumber() > 0);
      index.addRuns(name, scan.listRuns());
      defect = scan.findDefect();
      hasReadError = scan.hasReadError();
      lossEnd = scan.findLossEnd(syncedCount - file.countEntries());
    } catch (IOException e) {
      hasReadError = true;
      defect = Optional.of("cannot open or fsync " + name.resolveJournal(directory) + ": " + e);
    }
    boolean isProven = file.countEntries() < syncedCount;
    if (isProven || defect.isPresent()) {
      String description =
          defect.orElse(
              "%s has %d of its %d fsynced entries"
                  .formatted(name.resolveJournal(directory), file.countEntries(), syncedCount));
      losses.add(
          new FileLoss(
              description,
              hasReadError ? Evidence.READ_ERROR : classifyEvidence(isProven),
              name.number(),
              lossEnd));
      file.hasUnknownEntries = true;
      index.markDamaged(file, description);
    }
  }

  private Evidence classifyEvidence(boolean contradictsInventory) {
    return contradictsInventory && expected.isCurrent() ? Evidence.DAMAGE : Evidence.AMBIGUOUS;
  }

  private Map<Long, Long> collectUnaffectedEnds(FileLoss loss) {
    Map<Long, Long> ends = new HashMap<>();
    for (long ledgerId : index.listLedgerIds()) {
      long lastOffset = index.getLastOffset(ledgerId);
      EntryIndex.Lookup last = index.findEntry(ledgerId, lastOffset);
      if (last != null && isAfterLoss(last, loss)) {
        ends.put(ledgerId, lastOffset + 1);
      }
    }
    return ends;
  }

  private static boolean isAfterLoss(EntryIndex.Lookup last, FileLoss loss) {
    EntryRun run = last.run();
    if (run.file.name.number() != loss.fileNumber()) {
      return run.file.name.number() > loss.fileNumber();
    }
    // A file with a loss was scanned, so its locations are in memory.
    int lastIndex = Math.toIntExact(last.endOffset() - 1 - run.firstOffset);
    return EntryRun.Location.readFrom(requireNonNull(last.locations()), lastIndex).position()
        >= loss.endPosition();
  }

  private Optional<List<IndexFile.Run>> readIndex(JournalFileName name) {
    try {
      return Optional.of(IndexFile.readRuns(name.resolveIndex(directory)));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException | CorruptDataException e) {
      LOG.warn("Rebuilding {}: {}", name.resolveIndex(directory), e.getMessage());
      return Optional.empty();
    }
  }
}
