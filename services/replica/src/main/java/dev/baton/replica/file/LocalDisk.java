package dev.baton.replica.file;

import dev.baton.common.DurableFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** Keeps each shard in a subdirectory of {@code root} that is named after its partition. */
public record LocalDisk(Path root) implements Disk {
  /** Also bounds the direct buffer that the JDK keeps for each thread that does I/O. */
  private static final int TRANSFER_BYTES = 128 << 10;

  public static LocalDisk ofNode(Path dataDirectory) {
    return new LocalDisk(dataDirectory.resolve("replicas"));
  }

  @Override
  public List<Integer> listPartitions() throws IOException {
    createDirectory(root);
    return listNames(root).stream()
        .filter(name -> name.matches("\\d{1,9}"))
        .map(Integer::valueOf)
        .toList();
  }

  @Override
  public ShardDirectory openDirectory(int partition) throws IOException {
    Path path = root.resolve(Integer.toString(partition));
    createDirectory(path);
    return new Directory(path);
  }

  private static void createDirectory(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      Files.createDirectories(path);
      DurableFiles.syncPath(path.resolve(".."));
    }
  }

  private static List<String> listNames(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> path.getFileName().toString()).toList();
    }
  }

  private record Directory(Path path) implements ShardDirectory {
    @Override
    public List<String> listFiles() throws IOException {
      return listNames(path);
    }

    @Override
    public OutputFile createFile(String name) throws IOException {
      FileChannel channel =
          FileChannel.open(
              path.resolve(name),
              StandardOpenOption.CREATE,
              StandardOpenOption.TRUNCATE_EXISTING,
              StandardOpenOption.WRITE);
      return new Output(channel, ByteBuffer.allocate(TRANSFER_BYTES));
    }

    @Override
    public InputFile openFile(String name) throws IOException {
      return new Input(FileChannel.open(path.resolve(name)));
    }

    @Override
    public void renameFile(String source, String target) throws IOException {
      Files.move(path.resolve(source), path.resolve(target), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void deleteFile(String name) throws IOException {
      Files.deleteIfExists(path.resolve(name));
    }

    @Override
    public void syncDirectory() throws IOException {
      DurableFiles.syncPath(path);
    }

    @Override
    public void deleteDirectory() throws IOException {
      Files.delete(path);
    }

    @Override
    public long getUsableBytes() {
      return path.toFile().getUsableSpace();
    }

    @Override
    public String toString() {
      return path.toString();
    }
  }

  /** Writes whole buffers, because the page cache takes aligned writes in large pages. */
  private record Output(FileChannel channel, ByteBuffer buffer)
      implements ShardDirectory.OutputFile {
    @Override
    public void appendBytes(byte[] bytes) throws IOException {
      for (int done = 0; done < bytes.length; ) {
        int count = Math.min(buffer.remaining(), bytes.length - done);
        buffer.put(bytes, done, count);
        done += count;
        if (!buffer.hasRemaining()) {
          writeBuffer();
        }
      }
    }

    @Override
    public void syncFile() throws IOException {
      writeBuffer();
      channel.force(false);
    }

    private void writeBuffer() throws IOException {
      buffer.flip();
      while (buffer.hasRemaining()) {
        channel.write(buffer);
      }
      buffer.clear();
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }

  private record Input(FileChannel channel) implements ShardDirectory.InputFile {
    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public void readBytes(long offset, byte[] target, int length) throws IOException {
      for (int done = 0; done < length; ) {
        int count =
            channel.read(
                ByteBuffer.wrap(target, done, Math.min(TRANSFER_BYTES, length - done)),
                offset + done);
        if (count < 0) {
          throw new EOFException("the file ends before offset " + (offset + length));
        }
        done += count;
      }
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
