package dev.baton.common;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;

/**
 * Replaces small files so that a crash or a power loss leaves either the old or the new content.
 */
public final class DurableFiles {
  private DurableFiles() {}

  /**
   * Returns once {@code content} is on disk, with mode 0600. Calls for one {@code file} must not
   * overlap.
   */
  public static void replaceFile(Path file, byte[] content) throws IOException {
    Path temporary = file.resolveSibling(file.getFileName() + ".tmp");
    Files.deleteIfExists(temporary);
    Files.createFile(
        temporary,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.write(temporary, content);
    syncPath(temporary);
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    syncPath(requireNonNull(file.toAbsolutePath().getParent()));
  }

  /** Forces a file's content or a directory's entries to disk. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
