package dev.baton.bookkeeper.storage;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/** The ways in which a disk damages one file. */
public enum FileDamage {
  FLIP_BIT,
  ZERO_BLOCK,
  TRUNCATE,
  DELETE,
  /** Replaces the file with a symbolic link to itself, which cannot be opened. */
  FAIL_READS;

  public void applyTo(Path path, long position) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      switch (this) {
        case FLIP_BIT -> {
          file.seek(position);
          int value = file.read();
          file.seek(position);
          file.write(value ^ 1);
        }
        case ZERO_BLOCK -> {
          long start = position - position % JournalFormat.BLOCK_BYTES;
          file.seek(start);
          file.write(new byte[(int) Math.min(JournalFormat.BLOCK_BYTES, file.length() - start)]);
        }
        case TRUNCATE -> file.setLength(position);
        case DELETE -> Files.delete(path);
        case FAIL_READS -> {
          Files.delete(path);
          Files.createSymbolicLink(path, path);
        }
      }
    }
  }
}
