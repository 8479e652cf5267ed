package dev.baton.testing.damage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;

/** What a disk can do to one file of a stopped node. */
enum Damage {
  FLIPPED_BIT,
  ZEROED_BLOCK,
  TRUNCATION,
  DELETION,
  OLD_COPY,
  READ_ERROR,
  FSYNC_ERROR;

  private static final int BLOCK_BYTES = 4096;

  /** Less than any record's size. */
  private static final int FLIP_SPACING_BYTES = 24;

  /** Returns whether a node may exit, for its service manager to restart it. */
  boolean isIoError() {
    return this == READ_ERROR || this == FSYNC_ERROR;
  }

  /** Damages one position of the file's content, half of the time near its end, and returns it. */
  int damagePosition(StoredFile file, Random random, IoFaults faults) throws IOException {
    int length = Math.max(1, measureContent(file));
    int position =
        length - 1 - random.nextInt(random.nextBoolean() ? length : Math.min(length, 300));
    damageRange(file, position, position + 1, 1 << random.nextInt(Byte.SIZE), faults);
    return position;
  }

  /** Damages every record of the file. */
  void damageContent(StoredFile file, IoFaults faults) throws IOException {
    damageRange(file, 0, measureContent(file), 1, faults);
  }

  private void damageRange(StoredFile file, int start, int end, int bitMask, IoFaults faults)
      throws IOException {
    Path path = file.getPath();
    byte[] bytes = Files.readAllBytes(path);
    switch (this) {
      case FLIPPED_BIT -> {
        for (int position = start;
            position < Math.min(end, bytes.length);
            position += FLIP_SPACING_BYTES) {
          bytes[position] = (byte) (bytes[position] ^ bitMask);
        }
        Files.write(path, bytes);
      }
      case ZEROED_BLOCK -> {
        Arrays.fill(
            bytes,
            start / BLOCK_BYTES * BLOCK_BYTES,
            Math.min(bytes.length, Math.ceilDiv(end, BLOCK_BYTES) * BLOCK_BYTES),
            (byte) 0);
        Files.write(path, bytes);
      }
      case TRUNCATION -> Files.write(path, Arrays.copyOf(bytes, start));
      case DELETION -> Files.delete(path);
      // A file that is newer than the snapshot was once empty.
      case OLD_COPY ->
          Files.write(
              path,
              Files.exists(file.getOldCopy())
                  ? Files.readAllBytes(file.getOldCopy())
                  : new byte[0]);
      case READ_ERROR -> faults.failReads(path);
      case FSYNC_ERROR -> faults.failSyncs(file);
    }
  }

  /** Returns the file's length without its preallocated zeros. */
  private static int measureContent(StoredFile file) throws IOException {
    byte[] bytes = Files.readAllBytes(file.getPath());
    int length = bytes.length;
    while (length > 0 && bytes[length - 1] == 0) {
      length--;
    }
    return length;
  }
}
