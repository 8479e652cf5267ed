package dev.baton.replica.file;

import dev.baton.common.Json;
import dev.baton.common.StoredFormat;

/**
 * What a data file says of itself, so that it is usable without a manifest. Release 0.1.0 neither
 * writes nor reads it.
 *
 * @param checksum the CRC-32C of all bytes before the label
 */
record FileLabel(String clusterId, int partition, FileInfo.Content content, int checksum) {
  static final int MAX_BYTES = 4096;

  private static final StoredFormat FORMAT = new StoredFormat("BLBL", 1);

  static FileLabel parse(byte[] stored, String source) {
    return Json.parseStored(FORMAT.unwrapPayload(stored, source), FileLabel.class, source);
  }

  byte[] toBytes() {
    return FORMAT.wrapPayload(Json.toBytes(this));
  }
}
