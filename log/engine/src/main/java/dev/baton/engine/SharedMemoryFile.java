package dev.baton.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** An array of longs that outlives a process, but not its machine's boot or its container. */
public record SharedMemoryFile(Path path, int length) {
  /** Returns the file of the log server {@code nodeName} that runs on {@code directory}. */
  public static Path getPath(String nodeName, Path directory) {
    String key = nodeName + "\n" + directory.toAbsolutePath().normalize();
    return Path.of("/dev/shm", "baton-acked-v1-" + UUID.nameUUIDFromBytes(key.getBytes(UTF_8)));
  }

  /** Returns nothing unless the file is complete, and has the owner of {@code ownFile}. */
  Optional<LongBuffer> mapExisting(Path ownFile) {
    try (FileChannel channel = FileChannel.open(path, READ, WRITE, NOFOLLOW_LINKS)) {
      // Any user may create a file in this directory.
      return Files.getOwner(path, NOFOLLOW_LINKS).equals(Files.getOwner(ownFile))
              && channel.size() == getByteCount()
          ? Optional.of(mapChannel(channel))
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Replaces the file with one of zeros. */
  LongBuffer createFile() throws IOException {
    Files.deleteIfExists(path);
    try (FileChannel channel =
        FileChannel.open(
            path,
            Set.of(CREATE_NEW, READ, WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
      // A store to an unallocated page would crash the process if the file system is full.
      ByteBuffer zeros = ByteBuffer.allocate(getByteCount());
      while (zeros.hasRemaining()) {
        channel.write(zeros);
      }
      return mapChannel(channel);
    }
  }

  private LongBuffer mapChannel(FileChannel channel) throws IOException {
    return channel.map(FileChannel.MapMode.READ_WRITE, 0, getByteCount()).asLongBuffer();
  }

  private int getByteCount() {
    return length * Long.BYTES;
  }
}
