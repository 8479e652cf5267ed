package dev.baton.replica.file;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/**
 * A flat directory with POSIX semantics: a file's content survives a crash only once the file is
 * synced, a change of names only once the directory is, and an open file outlives its name.
 */
public interface ShardDirectory {
  /** A new file, written sequentially by one thread. */
  interface OutputFile extends Closeable {
    void appendBytes(byte[] bytes) throws IOException;

    void syncFile() throws IOException;
  }

  /** An open file. Thread-safe. */
  interface InputFile extends Closeable {
    long getSize() throws IOException;

    /** Copies exactly {@code length} bytes at {@code offset} to the start of {@code target}. */
    void readBytes(long offset, byte[] target, int length) throws IOException;
  }

  List<String> listFiles() throws IOException;

  /** Creates or truncates a file. */
  OutputFile createFile(String name) throws IOException;

  InputFile openFile(String name) throws IOException;

  /** Replaces {@code target} atomically. */
  void renameFile(String source, String target) throws IOException;

  /** Deletes a file if it exists. */
  void deleteFile(String name) throws IOException;

  void syncDirectory() throws IOException;

  /** Deletes the directory, which must be empty. */
  void deleteDirectory() throws IOException;

  long getUsableBytes();
}
