package dev.baton.replica.lifecycle;

import static java.util.Objects.requireNonNull;

import dev.baton.common.ConflictException;
import dev.baton.common.CorruptDataException;
import dev.baton.common.Futures;
import dev.baton.replica.file.FileInfo;
import dev.baton.replica.file.Manifest;
import dev.baton.replica.file.PendingFile;
import dev.baton.replica.file.ShardFiles;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a replica's state with a peer's files and checkpoint. Complete files are kept from one
 * attempt to the next, so only those that the peer has merged meanwhile are copied again. Blocking;
 * used by one thread at a time.
 */
final class PeerCopier {
  private static final Logger LOG = LoggerFactory.getLogger(PeerCopier.class);
  private static final int RANGE_BYTES = 1 << 20;

  private final ReplicaContext context;
  private final ShardFiles files;

  /** Local files that no manifest lists yet, by the peer's description of them. */
  private final Map<FileInfo, FileInfo> copies = new LinkedHashMap<>();

  PeerCopier(ReplicaContext context, ShardFiles files) {
    this.context = context;
    this.files = files;
  }

  void copyReplica(String peer) throws IOException {
    Manifest source;
    do {
      source = Futures.awaitResult(context.peers().readManifest(peer, files.partition()));
    } while (!tryCopyFiles(peer, source.files()));
    List<FileInfo> localFiles =
        source.files().stream().map(file -> requireNonNull(copies.get(file))).toList();
    // A commit that fails may still take effect, so the files are
    // no longer this object's to delete.
    copies.clear();
    files.replaceFiles(source.progress(), source.lastAppendTimeMs(), localFiles);
    if (source.checkpoint().sequence() > 0) {
      context.metrics().rebuilds.increment();
      LOG.info(
          "Rebuilt partition {} from {}: {} bytes up to sequence {}",
          files.partition(),
          peer,
          source.sizeBytes(),
          source.checkpoint().sequence());
    }
  }

  /** Deletes the uncommitted copies of all files other than {@code sourceFiles}. */
  void discardCopiesExcept(List<FileInfo> sourceFiles) throws IOException {
    for (FileInfo copied : List.copyOf(copies.keySet())) {
      if (!sourceFiles.contains(copied)) {
        files.discardFile(requireNonNull(copies.remove(copied)));
      }
    }
  }

  /** Returns false if the peer no longer has one of {@code sourceFiles}. */
  private boolean tryCopyFiles(String peer, List<FileInfo> sourceFiles) throws IOException {
    discardCopiesExcept(sourceFiles);
    List<FileInfo> missingFiles =
        sourceFiles.stream().filter(file -> !copies.containsKey(file)).toList();
    files.reclaimSpace(missingFiles.stream().mapToLong(FileInfo::sizeBytes).sum());
    try {
      for (FileInfo file : missingFiles) {
        copies.put(file, copyFile(peer, file));
      }
      return true;
    } catch (ConflictException _) {
      return false;
    }
  }

  private FileInfo copyFile(String peer, FileInfo source) throws IOException {
    try (PendingFile target = files.createFile(source.sizeBytes())) {
      while (target.sizeBytes() < source.sizeBytes()) {
        int length = (int) Math.min(RANGE_BYTES, source.sizeBytes() - target.sizeBytes());
        Peers.RangeRequest request =
            new Peers.RangeRequest(files.partition(), source, target.sizeBytes(), length);
        target.appendBytes(Futures.awaitResult(context.peers().readRange(peer, request)));
        context.metrics().copiedBytes.increment(length);
      }
      if (target.checksum() != source.checksum()) {
        throw new CorruptDataException(
            "data file %d from node %s fails its checksum".formatted(source.id(), peer));
      }
      return target.finishFile(source.content());
    }
  }
}
