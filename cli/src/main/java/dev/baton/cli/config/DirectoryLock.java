package dev.baton.cli.config;

import dev.baton.common.ConflictException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Keeps other processes out of a directory until it is closed. */
public record DirectoryLock(FileChannel channel) implements Closeable {
  public static final String FILE_NAME = "node.lock";

  /** Creates {@code directory} if necessary. An error calls it {@code settingName}. */
  public static DirectoryLock acquire(Path directory, String settingName) throws IOException {
    FileChannel channel =
        FileChannel.open(
            createPrivateDirectory(directory).resolve(FILE_NAME),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new ConflictException(settingName + " " + directory + " is in use by another process");
    }
    return new DirectoryLock(channel);
  }

  /** It will hold customers' events, and the credentials of webhooks and log clusters. */
  public static Path createPrivateDirectory(Path directory) throws IOException {
    return Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
