package dev.baton.replica.file;

import dev.baton.common.ConflictException;
import dev.baton.common.CorruptDataException;
import dev.baton.common.UnavailableException;
import dev.baton.log.Checkpoint;
import dev.baton.log.EpochBoundary;
import dev.baton.metadata.registry.PartitionProgress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable state of one replica. Every change is one manifest commit, so the files always match
 * the checkpoint. Thread-safe: methods that declare {@link IOException} block, and write data files
 * outside the lock that orders commits. A change that another one has overtaken throws {@link
 * ConflictException}.
 */
public final class ShardFiles {
  /** An operator creates this file to let a replica whose events are lost start from the log. */
  public static final String ACCEPT_LOSS_NAME = "accept-data-loss";

  private static final Logger LOG = LoggerFactory.getLogger(ShardFiles.class);

  /** Data files leave this space free, so that retention can still commit a manifest. */
  private static final long RESERVED_BYTES = 4 << 20;

  private final Disk disk;
  private final String clusterId;
  private final int partition;
  private final AtomicLong lastFileId = new AtomicLong();
  private final Set<FileInfo> unverifiedFiles = ConcurrentHashMap.newKeySet();

  /**
   * Files that a durable manifest may list; each is deleted after a commit that does not list it.
   */
  private final Set<String> listedNames = new TreeSet<>();

  private boolean isLoaded;

  /** Null while the replica has no valid state. */
  private volatile @Nullable FileSet current;

  public ShardFiles(Disk disk, String clusterId, int partition) {
    this.disk = disk;
    this.clusterId = clusterId;
    this.partition = partition;
  }

  public int partition() {
    return partition;
  }

  /** Returns the committed manifest, unless the files are absent, corrupt or not yet loaded. */
  public Optional<Manifest> findManifest() {
    return Optional.ofNullable(current).map(FileSet::manifest);
  }

  /**
   * Returns the committed files, which the caller must close, or throws {@link
   * UnavailableException}.
   */
  public FileSet acquireFiles() {
    while (true) {
      FileSet files = getCurrent();
      if (files.tryAddReference()) {
        return files;
      }
    }
  }

  /**
   * Reads the stored state, once. Corrupt files stay on disk until a replacement is committed.
   * Throws {@link ConflictException} if they belong to another cluster.
   */
  public synchronized void loadFiles() throws IOException {
    if (isLoaded) {
      return;
    }

    ShardLoader loader = new ShardLoader(disk.openDirectory(partition), clusterId, partition);
    for (long id : loader.listFileIds()) {
      listedNames.add(FileInfo.formatName(id));
      lastFileId.accumulateAndGet(id, Math::max);
    }
    try {
      Optional<Manifest> manifest = loader.readManifest();
      if (manifest.isPresent()) {
        setCurrent(loader.openFiles(manifest.get(), unverifiedFiles));
        deleteUnlistedFiles(loader.directory(), manifest.get().files());
      }
    } catch (CorruptDataException e) {
      invalidateFiles(e);
    }
    isLoaded = true;
  }

  /**
   * Stores {@code blocks}, which are all batches between the committed checkpoint and {@code end}.
   * With a {@code merger} they become row groups at once.
   */
  public void appendBlocks(
      List<LogBlock> blocks,
      Checkpoint end,
      List<EpochBoundary> boundaries,
      @Nullable FileMerger merger,
      long wallClockMs)
      throws IOException {
    List<FileInfo> added =
        blocks.isEmpty() ? List.of() : List.of(writeBlocks(blocks, merger, wallClockMs));
    commitChange(
        added,
        manifest ->
            new Manifest(
                clusterId,
                partition,
                manifest.progress().advanceTo(end, boundaries),
                blocks.isEmpty() ? manifest.lastAppendTimeMs() : blocks.getLast().appendTimeMs(),
                Stream.concat(manifest.files().stream(), added.stream()).toList()));
  }

  private FileInfo writeBlocks(List<LogBlock> blocks, @Nullable FileMerger merger, long wallClockMs)
      throws IOException {
    try (PendingFile file = createFile(blocks.stream().mapToLong(LogBlock::heapBytes).sum())) {
      return DataFileWriter.writeLogBlocks(file, blocks, merger, wallClockMs);
    }
  }

  /** Replaces {@code inputs}, which are consecutive, with one merged file. */
  public void mergeFiles(List<FileInfo> inputs, FileMerger merger) throws IOException {
    FileInfo merged;
    try (FileSet files = acquireFiles();
        PendingFile output = createFile(inputs.stream().mapToLong(FileInfo::sizeBytes).sum())) {
      // Otherwise a damaged block could be copied into a file with a valid checksum.
      inputs.forEach(this::verifyFile);
      merged = merger.mergeFiles(inputs.stream().map(files::getFile).toList(), output);
    }
    commitChange(
        List.of(merged),
        manifest -> {
          List<FileInfo> files = new ArrayList<>(manifest.files());
          int start = Collections.indexOfSubList(files, inputs);
          if (start < 0) {
            throw new ConflictException("the inputs of a merge were removed");
          }
          files.subList(start, start + inputs.size()).clear();
          files.add(start, merged);
          return manifest.withFiles(files);
        });
  }

  /** Deletes the files whose events are all below {@code sequence}. */
  public void dropFilesBelow(long sequence) throws IOException {
    commitChange(
        List.of(),
        manifest ->
            manifest.withFiles(
                manifest.files().stream()
                    .filter(file -> file.content().endSequence() > sequence)
                    .toList()));
  }

  /** Starts a data file of about {@code expectedBytes}, unless the disk is too full for it. */
  public PendingFile createFile(long expectedBytes) throws IOException {
    ShardDirectory directory = disk.openDirectory(partition);
    long usableBytes = directory.getUsableBytes();
    if (usableBytes < expectedBytes + RESERVED_BYTES) {
      throw new IOException(
          "the disk is full: %s has %d usable bytes and needs %d"
              .formatted(directory, usableBytes, expectedBytes + RESERVED_BYTES));
    }
    return new PendingFile(directory, lastFileId.incrementAndGet());
  }

  /** Deletes a finished file that was never passed to a commit. */
  public void discardFile(FileInfo file) throws IOException {
    disk.openDirectory(partition).deleteFile(file.name());
  }

  /** Replaces the whole state; {@code files} were finished after {@link #createFile}. */
  public synchronized void replaceFiles(
      PartitionProgress progress, long lastAppendTimeMs, List<FileInfo> files) throws IOException {
    commitManifest(new Manifest(clusterId, partition, progress, lastAppendTimeMs, files));
    disk.openDirectory(partition).deleteFile(ACCEPT_LOSS_NAME);
  }

  /**
   * If the file {@value #ACCEPT_LOSS_NAME} exists, commits the longest intact suffix of the stored
   * events that the log from {@code logStart} continues, which may be empty, and returns true.
   */
  public synchronized boolean tryAcceptLoss(Checkpoint logStart) throws IOException {
    ShardDirectory directory = disk.openDirectory(partition);
    if (!directory.listFiles().contains(ACCEPT_LOSS_NAME)) {
      return false;
    }
    Manifest kept =
        new ShardLoader(directory, clusterId, partition)
            .findIntactSuffix()
            .filter(manifest -> manifest.reachesPosition(logStart.position()))
            .orElse(
                new Manifest(
                    clusterId,
                    partition,
                    new PartitionProgress(logStart, List.of()),
                    0,
                    List.of()));
    LOG.warn(
        "Partition {} continues with {} intact data files, because {} exists",
        partition,
        kept.files().size(),
        ACCEPT_LOSS_NAME);
    replaceFiles(kept.progress(), kept.lastAppendTimeMs(), kept.files());
    return true;
  }

  /**
   * Deletes the present state if the disk cannot hold it beside a replacement of {@code sizeBytes}.
   */
  public synchronized void reclaimSpace(long sizeBytes) throws IOException {
    ShardDirectory directory = disk.openDirectory(partition);
    // Other shards keep writing while the replacement is copied.
    if (!listedNames.isEmpty() && directory.getUsableBytes() < 2 * sizeBytes) {
      setCurrent(null);
      directory.deleteFile(Manifest.NAME);
      deleteUnlistedFiles(directory, List.of());
    }
  }

  /** Has every present file returned once by {@link #findUnverifiedFile}. */
  public void requestVerification() {
    findManifest().ifPresent(manifest -> unverifiedFiles.addAll(manifest.files()));
  }

  public Optional<FileInfo> findUnverifiedFile() {
    return unverifiedFiles.isEmpty()
        ? Optional.empty()
        : findManifest()
            .flatMap(manifest ->
                manifest.files().reversed().stream().filter(unverifiedFiles::contains).findFirst());
  }

  /** Reads a whole file, blocking. If it is corrupt, invalidates the replica's state and throws. */
  public void verifyFile(FileInfo info) {
    try (FileSet files = acquireFiles()) {
      files.getFile(info).verifyChecksum();
    } catch (CorruptDataException e) {
      synchronized (this) {
        if (getCurrent().manifest().files().contains(info)) {
          invalidateFiles(e);
        }
      }
      throw e;
    } finally {
      unverifiedFiles.remove(info);
    }
  }

  /** Closes the files once their readers have finished. */
  public synchronized void closeFiles() {
    setCurrent(null);
  }

  /** Deletes the replica from the disk. */
  public synchronized void deleteFiles() throws IOException {
    setCurrent(null);
    ShardDirectory directory = disk.openDirectory(partition);
    directory.deleteFile(Manifest.NAME);
    for (String name : directory.listFiles()) {
      directory.deleteFile(name);
    }
    directory.deleteDirectory();
  }

  private synchronized void commitChange(List<FileInfo> added, UnaryOperator<Manifest> change)
      throws IOException {
    added.forEach(file -> listedNames.add(file.name()));
    commitManifest(change.apply(getCurrent().manifest()));
  }

  private void commitManifest(Manifest manifest) throws IOException {
    ShardDirectory directory = disk.openDirectory(partition);
    manifest.files().forEach(file -> listedNames.add(file.name()));
    FileSet next = new FileSet(directory, manifest, current);
    try {
      manifest.writeTo(directory);
    } catch (IOException e) {
      next.close();
      throw e;
    }
    setCurrent(next);
    deleteUnlistedFiles(directory, manifest.files());
  }

  /** Does not throw, because the commit before it has taken effect; the next commit retries. */
  private void deleteUnlistedFiles(ShardDirectory directory, List<FileInfo> listedFiles) {
    Set<String> unlistedNames = new TreeSet<>(listedNames);
    listedFiles.forEach(file -> unlistedNames.remove(file.name()));
    unverifiedFiles.removeIf(file -> unlistedNames.contains(file.name()));
    try {
      for (String name : unlistedNames) {
        directory.deleteFile(name);
        listedNames.remove(name);
      }
    } catch (IOException e) {
      LOG.warn("Cannot delete an obsolete file in {}: {}", directory, e.toString());
    }
  }

  private void invalidateFiles(CorruptDataException cause) {
    LOG.error(
        "The replica of partition {} is corrupt and will be rebuilt: {}",
        partition,
        cause.getMessage());
    setCurrent(null);
  }

  private FileSet getCurrent() {
    FileSet files = current;
    if (files == null) {
      throw new UnavailableException("this node has no valid files of partition " + partition);
    }
    return files;
  }

  private void setCurrent(@Nullable FileSet next) {
    FileSet previous = current;
    current = next;
    if (previous != null) {
      previous.close();
    }
  }
}
