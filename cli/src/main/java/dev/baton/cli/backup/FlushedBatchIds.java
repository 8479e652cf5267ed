package dev.baton.cli.backup;

import dev.baton.common.DurableFiles;
import dev.baton.controller.restore.RecentBatchIds;
import dev.baton.log.format.IdRun;
import dev.baton.log.write.WriterLimits;
import dev.baton.logclient.BatchIdPages;
import dev.baton.logclient.BatchIdStore;
import dev.baton.logclient.protocol.AbandonMethods;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file of batch IDs for each flush, and each copy from peers, of the last deduplication window,
 * in a directory for each partition. A missing or damaged file only lets a resend be stored twice
 * after the log is lost, so no fault is fatal.
 */
public final class FlushedBatchIds implements BatchIdStore {
  private static final Logger LOG = LoggerFactory.getLogger(FlushedBatchIds.class);
  private static final Pattern FILE_NAME = Pattern.compile("(\\d{1,18})-(\\d{1,18})(-copy)?");

  /** {@code timeMs} is the time for which all processes on this disk had read the partition. */
  private record IdFile(Path path, long endSequence, long timeMs, boolean isCopy) {
    List<IdRun> readRuns() {
      return BatchIdFiles.readFile(path);
    }
  }

  private final Path dataDirectory;

  /** By partition: the time of its newest file from an earlier process. */
  private final Map<Integer, Long> startTimesMs = new ConcurrentHashMap<>();

  public FlushedBatchIds(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
  }

  @Override
  public CompletableFuture<Void> saveRuns(int partition, List<IdRun> runs, long elapsedMs) {
    return submitUpdate(partition, runs, elapsedMs, false);
  }

  @Override
  public CompletableFuture<Void> saveCopiedRuns(int partition, List<IdRun> runs, long elapsedMs) {
    return submitUpdate(partition, runs, elapsedMs, true);
  }

  @Override
  public CompletableFuture<List<IdRun>> readRuns(AbandonMethods.IdRequest request) {
    return CompletableFuture.supplyAsync(
        () ->
            selectFirstPage(
                request, selectFiles(request).filter(file -> !file.isCopy()).map(IdFile::readRuns)),
        Thread::startVirtualThread);
  }

  @Override
  public CompletableFuture<List<IdRun>> readCopiedRuns(AbandonMethods.IdRequest request) {
    return CompletableFuture.supplyAsync(
        () ->
            selectFiles(request)
                .filter(IdFile::isCopy)
                .map(file -> selectFirstPage(request, file.readRuns().stream().map(List::of)))
                .reduce(List.of(), BatchIdPages::mergePages),
        Thread::startVirtualThread);
  }

  /** Reads, in order, the files that may have IDs for {@code request}. Blocks. */
  Stream<List<IdRun>> streamFiles(AbandonMethods.IdRequest request) {
    return selectFiles(request).map(IdFile::readRuns);
  }

  private Stream<IdFile> selectFiles(AbandonMethods.IdRequest request) {
    return listFiles(request.partition()).stream()
        .filter(file -> file.endSequence() > request.fromSequence());
  }

  private List<IdRun> selectFirstPage(
      AbandonMethods.IdRequest request, Stream<List<IdRun>> ascendingRuns) {
    return ascendingRuns
        .filter(
            runs -> !runs.isEmpty() && BatchIdPages.getLastSequence(runs) > request.fromSequence())
        .map(runs -> selectStoredIds(request, runs))
        .filter(runs -> !runs.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  /** A crash between a file's write and its flush's commit leaves IDs without their events. */
  private List<IdRun> selectStoredIds(AbandonMethods.IdRequest request, List<IdRun> runs) {
    RecentBatchIds ids = new RecentBatchIds();
    ids.addRuns(runs);
    return BatchIdFiles.selectStoredIds(dataDirectory, ids, request);
  }

  private CompletableFuture<Void> submitUpdate(
      int partition, List<IdRun> runs, long elapsedMs, boolean isCopy) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            updateFiles(partition, runs, elapsedMs, isCopy);
          } catch (IOException e) {
            LOG.warn("Cannot save the batch IDs of partition {}: {}", partition, e.toString());
          }
        },
        Thread::startVirtualThread);
  }

  private void updateFiles(int partition, List<IdRun> runs, long elapsedMs, boolean isCopy)
      throws IOException {
    List<IdFile> files = listFiles(partition);
    long timeMs =
        elapsedMs
            + startTimesMs.computeIfAbsent(
                partition, _ -> files.stream().mapToLong(IdFile::timeMs).max().orElse(0));
    for (IdFile file : files) {
      if (timeMs - file.timeMs() > WriterLimits.DEFAULT.deduplicationWindowMs()) {
        Files.deleteIfExists(file.path());
      }
    }
    if (runs.isEmpty()) {
      return;
    }
    // No file expires while a repair is being repeated, so its copies share one.
    List<IdFile> replacedFiles =
        files.stream().filter(file -> isCopy && file.isCopy() && file.timeMs() == timeMs).toList();
    List<IdRun> content = isCopy ? mergeCopies(replacedFiles, runs) : runs;
    Path directory = Files.createDirectories(getDirectory(partition));
    Path file =
        directory.resolve(
            BatchIdPages.getLastSequence(content) + "-" + timeMs + (isCopy ? "-copy" : ""));
    BatchIdFiles.writeFile(file, content);
    // The directories of a partition's first file may be new too.
    Path lastPath = files.isEmpty() ? dataDirectory : directory;
    for (Path path = file; path != null && path.startsWith(lastPath); path = path.getParent()) {
      DurableFiles.syncPath(path);
    }
    for (IdFile replaced : replacedFiles) {
      if (!replaced.path().equals(file)) {
        Files.deleteIfExists(replaced.path());
      }
    }
  }

  private static List<IdRun> mergeCopies(List<IdFile> files, List<IdRun> runs) {
    RecentBatchIds ids = new RecentBatchIds();
    files.forEach(file -> ids.addRuns(file.readRuns()));
    ids.addRuns(runs);
    return ids.streamRuns(0).toList();
  }

  private List<IdFile> listFiles(int partition) {
    try (Stream<Path> paths = Files.list(getDirectory(partition))) {
      return paths
          .flatMap(path -> parseFileName(path).stream())
          .sorted(Comparator.comparingLong(IdFile::endSequence))
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Ignoring the batch IDs in {}: {}", getDirectory(partition), e.toString());
      return List.of();
    }
  }

  private static Optional<IdFile> parseFileName(Path path) {
    return Optional.of(FILE_NAME.matcher(String.valueOf(path.getFileName())))
        .filter(Matcher::matches)
        .map(name ->
            new IdFile(
                path,
                Long.parseLong(name.group(1)),
                Long.parseLong(name.group(2)),
                name.group(3) != null));
  }

  private Path getDirectory(int partition) {
    return dataDirectory.resolve("batch-ids", "flushed", Integer.toString(partition));
  }
}
