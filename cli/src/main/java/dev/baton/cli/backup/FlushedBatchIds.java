package dev.baton.cli.backup;

import dev.baton.common.DurableFiles;
import dev.baton.controller.restore.RecentBatchIds;
import dev.baton.log.format.IdRun;
import dev.baton.log.write.WriterLimits;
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
 * One file of batch IDs for each flush of the last deduplication window, in a directory for each
 * partition. A missing or damaged file only lets a resend be stored twice after the log is lost, so
 * no fault is fatal.
 */
public final class FlushedBatchIds implements BatchIdStore {
  private static final Logger LOG = LoggerFactory.getLogger(FlushedBatchIds.class);
  private static final Pattern FILE_NAME = Pattern.compile("(\\d{1,18})-(\\d{1,18})");

  /** {@code timeMs} is the time for which all processes on this disk had read the partition. */
  private record IdFile(Path path, long endSequence, long timeMs) {}

  private final Path dataDirectory;

  /** By partition: the time of its newest file from an earlier process. */
  private final Map<Integer, Long> startTimesMs = new ConcurrentHashMap<>();

  public FlushedBatchIds(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
  }

  @Override
  public CompletableFuture<Void> saveRuns(int partition, List<IdRun> runs, long elapsedMs) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            updateFiles(partition, runs, elapsedMs);
          } catch (IOException e) {
            LOG.warn("Cannot save the batch IDs of partition {}: {}", partition, e.toString());
          }
        },
        Thread::startVirtualThread);
  }

  @Override
  public CompletableFuture<List<IdRun>> readRuns(AbandonMethods.IdRequest request) {
    return CompletableFuture.supplyAsync(
        () ->
            streamFiles(request)
                .map(runs -> selectStoredIds(request, runs))
                .filter(runs -> !runs.isEmpty())
                .findFirst()
                .orElse(List.of()),
        Thread::startVirtualThread);
  }

  /** Reads, in order, the files that may have IDs for {@code request}. Blocks. */
  Stream<List<IdRun>> streamFiles(AbandonMethods.IdRequest request) {
    return listFiles(request.partition()).stream()
        .filter(file -> file.endSequence() > request.fromSequence())
        .map(file -> BatchIdFiles.readFile(file.path()));
  }

  /** A crash between a file's write and its flush's commit leaves IDs without their events. */
  private List<IdRun> selectStoredIds(AbandonMethods.IdRequest request, List<IdRun> runs) {
    RecentBatchIds ids = new RecentBatchIds();
    ids.addRuns(runs);
    return BatchIdFiles.selectStoredIds(dataDirectory, ids, request);
  }

  private void updateFiles(int partition, List<IdRun> runs, long elapsedMs) throws IOException {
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
    Path directory = Files.createDirectories(getDirectory(partition));
    Path file =
        directory.resolve(
            runs.getLast().getEndSequence(runs.getLast().idCount() - 1) + "-" + timeMs);
    BatchIdFiles.writeFile(file, runs);
    // The directories of a partition's first file may be new too.
    Path lastPath = files.isEmpty() ? dataDirectory : directory;
    for (Path path = file; path != null && path.startsWith(lastPath); path = path.getParent()) {
      DurableFiles.syncPath(path);
    }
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
        .map(
            name -> new IdFile(path, Long.parseLong(name.group(1)), Long.parseLong(name.group(2))));
  }

  private Path getDirectory(int partition) {
    return dataDirectory.resolve("batch-ids", "flushed", Integer.toString(partition));
  }
}
