package dev.baton.metadata.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import dev.baton.common.Json;
import dev.baton.common.StoredFormat;
import dev.baton.common.Versioned;
import dev.baton.metadata.Table;
import dev.baton.metadata.protocol.PageVersion;
import dev.baton.metadata.protocol.StoredPage;
import java.io.ByteArrayOutputStream;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;

/** The entries in one ZooKeeper node; none if it does not exist. */
record Page(String path, PageVersion version, Map<String, Versioned<byte[]>> entries) {
  private static final StoredFormat FORMAT = new StoredFormat("BTMP", 1);
  private static final int COMPRESSION_LEVEL = 1;

  static String getTablePath(Table<?> table) {
    return "/" + table.name();
  }

  static String getPath(Table<?> table, String key) {
    return getTablePath(table)
        + (table.bucketCount() == 0
            ? "/key-" + URLEncoder.encode(key, UTF_8)
            : "/bucket-" + Math.floorMod(key.hashCode(), table.bucketCount()));
  }

  static Page decodePage(StoredPage page) {
    String path = page.path();
    byte[] stored = page.data();
    if (stored == null) {
      return new Page(path, page.version(), Map.of());
    }
    ByteBuffer buffer =
        ByteBuffer.wrap(Zstd.decompress(FORMAT.unwrapPayload(stored, "metadata node " + path)));
    Map<String, Versioned<byte[]>> entries = new LinkedHashMap<>();
    while (buffer.hasRemaining()) {
      String key = new String(readBytes(buffer), UTF_8);
      long version = buffer.getLong();
      entries.put(key, new Versioned<>(readBytes(buffer), version));
    }
    return new Page(path, page.version(), entries);
  }

  static byte[] encodeEntries(Map<String, Versioned<byte[]>> entries) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    entries.forEach((key, entry) -> {
      byte[] keyBytes = key.getBytes(UTF_8);
      byte[] json = entry.value();
      output.writeBytes(
          ByteBuffer.allocate(2 * Integer.BYTES + Long.BYTES + keyBytes.length + json.length)
              .putInt(keyBytes.length)
              .put(keyBytes)
              .putLong(entry.version())
              .putInt(json.length)
              .put(json)
              .array());
    });
    return FORMAT.wrapPayload(Zstd.compress(output.toByteArray(), COMPRESSION_LEVEL));
  }

  static <T> Versioned<T> parseEntry(Table<T> table, Versioned<byte[]> entry) {
    return new Versioned<>(
        Json.parseStored(
            entry.value(), table.valueType(), "an entry of metadata table " + table.name()),
        entry.version());
  }

  long getVersion(String key) {
    Versioned<byte[]> entry = entries.get(key);
    return entry == null ? Versioned.ABSENT : entry.version();
  }

  private static byte[] readBytes(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.getInt()];
    buffer.get(bytes);
    return bytes;
  }
}
