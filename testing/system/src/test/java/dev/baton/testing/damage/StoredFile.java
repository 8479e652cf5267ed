package dev.baton.testing.damage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A file in a node's data directory. */
record StoredFile(Path dataDirectory, Path relativePath) {
  /** Locks, and what a broker deletes or overwrites at every start without reading it. */
  private static final Pattern STATELESS_KINDS =
      Pattern.compile(
          ".*\\.lock|kafka/(.*-offset-checkpoint|\\.kafka_cleanshutdown|.*\\.(index|timeindex|snapshot))");

  /** Files that an earlier repair or crash has left, and that no node reads. */
  private static final Pattern IGNORED_PATHS =
      Pattern.compile(".*(quarantine|damaged|replaced/).*|.*\\.(tmp|deleted)");

  static List<StoredFile> listFiles(Path dataDirectory) throws IOException {
    try (Stream<Path> paths = Files.walk(dataDirectory)) {
      return paths
          .filter(Files::isRegularFile)
          .map(dataDirectory::relativize)
          .filter(path -> !IGNORED_PATHS.matcher(path.toString()).matches())
          .sorted()
          .map(path -> new StoredFile(dataDirectory, path))
          .toList();
    }
  }

  static boolean isStateless(String kind) {
    return STATELESS_KINDS.matcher(kind).matches();
  }

  /** Returns the relative path with a {@code *} for each number and ID. */
  String getKind() {
    return relativePath
        .toString()
        .replaceAll("[0-9a-f]{8}-[0-9a-f-]{27}|\\b[0-9a-f]*\\d[0-9a-f]*\\b", "*");
  }

  Path getPath() {
    return dataDirectory.resolve(relativePath);
  }

  /**
   * Returns the file's path in the last {@code NodeFaults.snapshotDisk}, where it may not exist.
   */
  Path getOldCopy() {
    return dataDirectory
        .resolveSibling(dataDirectory.getFileName() + ".snapshot")
        .resolve(relativePath);
  }

  boolean hasChanged() {
    try {
      return Files.notExists(getOldCopy()) || Files.mismatch(getPath(), getOldCopy()) >= 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public String toString() {
    return dataDirectory.getFileName() + "/" + relativePath;
  }
}
