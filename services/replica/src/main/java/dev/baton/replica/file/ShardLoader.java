package dev.baton.replica.file;

import dev.baton.common.ConflictException;
import dev.baton.common.CorruptDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads what an earlier process left in the directory of {@code partition}. Calls block. */
record ShardLoader(ShardDirectory directory, String clusterId, int partition) {
  private static final Pattern DATA_FILE_NAME =
      Pattern.compile("([1-9]\\d{0,17})" + Pattern.quote(FileInfo.NAME_SUFFIX));

  /** A start verifies this much of the newest data; the rest is verified in the background. */
  private static final long VERIFIED_BYTES = 64 << 20;

  /** Returns the IDs of all data files, whether the manifest lists them or not. */
  List<Long> listFileIds() throws IOException {
    return directory.listFiles().stream()
        .map(DATA_FILE_NAME::matcher)
        .filter(Matcher::matches)
        .map(name -> Long.valueOf(name.group(1)))
        .toList();
  }

  /**
   * Reads the manifest, if there is one. Throws {@link ConflictException} if it is another
   * cluster's.
   */
  Optional<Manifest> readManifest() throws IOException {
    if (!directory.listFiles().contains(Manifest.NAME)) {
      return Optional.empty();
    }
    Manifest manifest = Manifest.readFrom(directory);
    if (!manifest.clusterId().equals(clusterId) || manifest.partition() != partition) {
      throw new ConflictException(
          "%s holds partition %d of cluster %s, but this is cluster %s; move that directory away"
              .formatted(directory, manifest.partition(), manifest.clusterId(), clusterId));
    }
    // The previous process may have ended between renaming the manifest and syncing the directory.
    directory.syncDirectory();
    return Optional.of(manifest);
  }

  /**
   * Opens the files of {@code manifest}, and adds those that it does not verify to {@code
   * unverified}.
   */
  FileSet openFiles(Manifest manifest, Set<FileInfo> unverified) throws IOException {
    FileSet files = new FileSet(directory, manifest, null);
    long totalBytes = 0;
    try {
      for (FileInfo info : manifest.files().reversed()) {
        totalBytes += info.sizeBytes();
        if (totalBytes <= VERIFIED_BYTES) {
          files.getFile(info).verifyChecksum();
        } else {
          unverified.add(info);
        }
      }
    } catch (CorruptDataException e) {
      files.close();
      throw e;
    }
    return files;
  }

  /**
   * Returns the manifest, unless it is corrupt itself, with only the files after the last corrupt
   * one.
   */
  Optional<Manifest> findIntactSuffix() throws IOException {
    Optional<Manifest> stored;
    try {
      stored = readManifest();
    } catch (CorruptDataException _) {
      return Optional.empty();
    }
    List<FileInfo> intactFiles = new ArrayList<>();
    for (FileInfo info : stored.map(Manifest::files).orElse(List.of()).reversed()) {
      if (!isIntact(info)) {
        break;
      }
      intactFiles.add(info);
    }
    return stored.map(manifest -> manifest.withFiles(intactFiles.reversed()));
  }

  private boolean isIntact(FileInfo info) throws IOException {
    try (DataFile file = new DataFile(directory, info)) {
      file.verifyChecksum();
      return true;
    } catch (CorruptDataException _) {
      return false;
    }
  }
}
