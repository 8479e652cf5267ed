package dev.baton.replica.file;

import dev.baton.common.CorruptDataException;
import dev.baton.common.Secrets;
import dev.baton.common.UnsupportedVersionException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The copies of a data file's directory entries, one before each environment's index. A scan finds
 * them by a tag that depends on the cluster's random ID, so an event cannot imitate one. Immutable.
 */
final class EnvironmentMarkers {
  private static final int TAG_BYTES = 16;
  private static final int SCAN_BYTES = 64 << 10;

  static final int BYTES =
      TAG_BYTES
          + EnvironmentDirectory.encodeEntries(
                  List.of(new EnvironmentDirectory.Entry(0, 0, 0, 0, 0)))
              .length;

  private final byte[] tag;

  EnvironmentMarkers(String clusterId, int partition) {
    tag =
        HexFormat.of().parseHex(Secrets.hashSecret(clusterId + "/" + partition), 0, 2 * TAG_BYTES);
  }

  byte[] encodeMarker(EnvironmentDirectory.Entry entry) {
    return ByteBuffer.allocate(BYTES)
        .put(tag)
        .put(EnvironmentDirectory.encodeEntries(List.of(entry)))
        .array();
  }

  /** Reads the whole file, and returns the environments whose markers are intact. Blocks. */
  EnvironmentDirectory recoverDirectory(ShardDirectory.InputFile input, String path)
      throws IOException {
    SortedMap<Integer, EnvironmentDirectory.Entry> entries = new TreeMap<>();
    long sizeBytes = input.getSize();
    byte[] buffer = new byte[SCAN_BYTES + BYTES - 1];
    for (long offset = 0; offset < sizeBytes; offset += SCAN_BYTES) {
      int length = (int) Math.min(buffer.length, sizeBytes - offset);
      try {
        input.readBytes(offset, buffer, length);
      } catch (IOException _) {
        continue; // The other ranges may be readable.
      }
      for (int start = 0; start + BYTES <= length; start++) {
        if (Arrays.equals(buffer, start, start + TAG_BYTES, tag, 0, TAG_BYTES)) {
          byte[] stored = Arrays.copyOfRange(buffer, start + TAG_BYTES, start + BYTES);
          try {
            EnvironmentDirectory.Entry entry = new EnvironmentDirectory(stored, path).getEntry(0);
            if (entry.indexOffset() == offset + start + BYTES) {
              entries.put(entry.environmentId(), entry);
            }
          } catch (CorruptDataException | UnsupportedVersionException _) {
            // That environment's events become a gap.
          }
        }
      }
    }
    return new EnvironmentDirectory(
        EnvironmentDirectory.encodeEntries(List.copyOf(entries.values())), path);
  }
}
