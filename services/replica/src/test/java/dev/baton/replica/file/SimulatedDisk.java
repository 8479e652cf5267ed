package dev.baton.replica.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A disk in memory that keeps only what POSIX promises. At a power loss, each unsynced change of a
 * name survives or not by itself, and a file's unsynced bytes are truncated or zeroed.
 */
public final class SimulatedDisk implements Disk {
  /** Runs before each operation that changes the disk, and may throw to fail it. */
  public interface WriteHook {
    void beforeWrite() throws IOException;
  }

  /** What can happen to one file. */
  public enum Damage {
    FLIPPED_BIT,
    ZEROED,
    TRUNCATED,
    DELETED,
    READ_ERRORS
  }

  private static final class Inode {
    boolean hasReadErrors;
    byte[] bytes = new byte[0];
    int syncedLength;
  }

  private final RandomGenerator random;
  private final SortedMap<Integer, Directory> directories = new TreeMap<>();
  private WriteHook writeHook = () -> {};
  private long usableBytes = Long.MAX_VALUE;
  private int openFileCount;

  public SimulatedDisk(RandomGenerator random) {
    this.random = random;
  }

  public void setWriteHook(WriteHook writeHook) {
    this.writeHook = writeHook;
  }

  public void setUsableBytes(long usableBytes) {
    this.usableBytes = usableBytes;
  }

  public int openFileCount() {
    return openFileCount;
  }

  public List<String> listFiles(int partition) {
    return getDirectory(partition).listFiles();
  }

  public void losePower() {
    directories.values().forEach(Directory::losePower);
  }

  /** Returns a disk with the present content of this one, all of it synced. */
  public SimulatedDisk copyDisk() {
    SimulatedDisk copy = new SimulatedDisk(random);
    directories.forEach((partition, directory) ->
        directory.names.forEach((name, inode) -> {
          Inode copied = new Inode();
          copied.bytes = inode.bytes.clone();
          copied.hasReadErrors = inode.hasReadErrors;
          copied.syncedLength = inode.bytes.length;
          copy.getDirectory(partition).names.put(name, copied);
          copy.getDirectory(partition).syncedNames.put(name, copied);
        }));
    return copy;
  }

  /** Overwrites a file with zeros. */
  public void eraseFile(int partition, String name) {
    Arrays.fill(getDirectory(partition).names.get(name).bytes, (byte) 0);
  }

  public void damageFile(int partition, String name, Damage damage) {
    Directory directory = getDirectory(partition);
    Inode file = directory.names.get(name);
    int offset = random.nextInt(Math.max(1, file.bytes.length));
    switch (damage) {
      case FLIPPED_BIT -> {
        if (offset < file.bytes.length) {
          file.bytes[offset] ^= 1;
        }
      }
      case ZEROED -> eraseFile(partition, name);
      case TRUNCATED -> {
        file.bytes = Arrays.copyOf(file.bytes, offset);
        file.syncedLength = offset;
      }
      case DELETED -> {
        directory.names.remove(name);
        directory.syncedNames.remove(name);
      }
      case READ_ERRORS -> file.hasReadErrors = true;
    }
  }

  public void endReadErrors(int partition) {
    getDirectory(partition).names.values().forEach(file -> file.hasReadErrors = false);
  }

  public byte[] readFile(int partition, String name) {
    return getDirectory(partition).names.get(name).bytes.clone();
  }

  /** Creates or replaces a file durably, as an operator would. */
  public void writeFile(int partition, String name, byte[] bytes) {
    Inode file = new Inode();
    file.bytes = bytes;
    file.syncedLength = bytes.length;
    getDirectory(partition).names.put(name, file);
    getDirectory(partition).syncedNames.put(name, file);
  }

  /** Flips one bit of a random file, or truncates the file. */
  public void corruptFile() {
    List<Inode> files =
        directories.values().stream()
            .flatMap(directory -> directory.names.values().stream())
            .filter(inode -> inode.bytes.length > 0)
            .toList();
    if (files.isEmpty()) {
      return;
    }
    Inode file = files.get(random.nextInt(files.size()));
    int offset = random.nextInt(file.bytes.length);
    if (random.nextInt(4) == 0) {
      file.bytes = Arrays.copyOf(file.bytes, offset);
      file.syncedLength = offset;
    } else {
      file.bytes[offset] ^= (byte) (1 << random.nextInt(8));
    }
  }

  @Override
  public List<Integer> listPartitions() {
    return List.copyOf(directories.keySet());
  }

  @Override
  public ShardDirectory openDirectory(int partition) {
    return getDirectory(partition);
  }

  private Directory getDirectory(int partition) {
    return directories.computeIfAbsent(partition, _ -> new Directory());
  }

  private final class Directory implements ShardDirectory {
    SortedMap<String, Inode> names = new TreeMap<>();
    final SortedMap<String, Inode> syncedNames = new TreeMap<>();
    final List<Consumer<Map<String, Inode>>> unsyncedChanges = new ArrayList<>();

    @Override
    public List<String> listFiles() {
      return List.copyOf(names.keySet());
    }

    @Override
    public OutputFile createFile(String name) throws IOException {
      Inode inode = new Inode();
      changeNames(map -> map.put(name, inode));
      return new OpenFile(inode);
    }

    @Override
    public InputFile openFile(String name) throws IOException {
      return new OpenFile(getInode(name));
    }

    @Override
    public void renameFile(String source, String target) throws IOException {
      Inode inode = getInode(source);
      changeNames(map -> {
        map.remove(source);
        map.put(target, inode);
      });
    }

    @Override
    public void deleteFile(String name) throws IOException {
      changeNames(map -> map.remove(name));
    }

    @Override
    public void syncDirectory() throws IOException {
      writeHook.beforeWrite();
      unsyncedChanges.forEach(change -> change.accept(syncedNames));
      unsyncedChanges.clear();
    }

    @Override
    public void deleteDirectory() throws IOException {
      writeHook.beforeWrite();
      if (!names.isEmpty()) {
        throw new IOException("the directory still has " + names.keySet());
      }
      directories.values().remove(this);
    }

    @Override
    public long getUsableBytes() {
      return usableBytes;
    }

    void losePower() {
      unsyncedChanges.stream()
          .filter(_ -> random.nextBoolean())
          .forEach(change -> change.accept(syncedNames));
      unsyncedChanges.clear();
      names = new TreeMap<>(syncedNames);
      for (Inode inode : names.values()) {
        inode.bytes =
            Arrays.copyOf(inode.bytes, random.nextInt(inode.syncedLength, inode.bytes.length + 1));
        Arrays.fill(
            inode.bytes,
            inode.syncedLength,
            random.nextInt(inode.syncedLength, inode.bytes.length + 1),
            (byte) 0);
        inode.syncedLength = inode.bytes.length;
      }
    }

    private Inode getInode(String name) throws NoSuchFileException {
      return Optional.ofNullable(names.get(name)).orElseThrow(() -> new NoSuchFileException(name));
    }

    private void changeNames(Consumer<Map<String, Inode>> change) throws IOException {
      writeHook.beforeWrite();
      change.accept(names);
      unsyncedChanges.add(change);
    }
  }

  private final class OpenFile implements ShardDirectory.InputFile, ShardDirectory.OutputFile {
    private final Inode inode;
    private boolean isClosed;

    OpenFile(Inode inode) {
      this.inode = inode;
      openFileCount++;
    }

    @Override
    public long getSize() {
      return inode.bytes.length;
    }

    @Override
    public void readBytes(long offset, byte[] target, int length) throws IOException {
      assertThat(isClosed).as("the file is closed").isFalse();
      if (inode.hasReadErrors) {
        throw new IOException("Input/output error");
      }
      if (offset + length > inode.bytes.length) {
        throw new EOFException();
      }
      System.arraycopy(inode.bytes, (int) offset, target, 0, length);
    }

    @Override
    public void appendBytes(byte[] bytes) throws IOException {
      // Later appends leave the disk in no new kind of state, and would attract most faults.
      if (inode.bytes.length == 0) {
        writeHook.beforeWrite();
      }
      if (usableBytes < bytes.length) {
        throw new IOException("No space left on device");
      }
      inode.bytes =
          ByteBuffer.allocate(inode.bytes.length + bytes.length)
              .put(inode.bytes)
              .put(bytes)
              .array();
    }

    @Override
    public void syncFile() throws IOException {
      writeHook.beforeWrite();
      inode.syncedLength = inode.bytes.length;
    }

    @Override
    public void close() {
      isClosed = true;
      openFileCount--;
    }
  }
}
