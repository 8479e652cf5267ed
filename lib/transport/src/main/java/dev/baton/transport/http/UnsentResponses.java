package dev.baton.transport.http;

import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Bounds the memory of responses that clients have not read. Past the limit it disconnects the
 * clients whose responses have waited longest. Thread-safe.
 */
final class UnsentResponses {
  /** Smaller bodies are bounded by the number of connections and streams. */
  private static final int MIN_TRACKED_BYTES = 4 << 10;

  private record Entry(ChannelHandlerContext context, int sizeBytes) {}

  private final long maxBytes;
  private final LinkedHashMap<ChannelFuture, Entry> entries = new LinkedHashMap<>();
  private long totalBytes;

  UnsentResponses(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Counts {@code sizeBytes} until {@code write} completes. */
  void trackWrite(ChannelHandlerContext context, ChannelFuture write, int sizeBytes) {
    if (sizeBytes >= MIN_TRACKED_BYTES && !write.isDone()) {
      addEntry(write, new Entry(context, sizeBytes)).forEach(evicted -> evicted.context().close());
      write.addListener(_ -> removeEntry(write));
    }
  }

  /** Returns the entries that had to make space. */
  private synchronized List<Entry> addEntry(ChannelFuture write, Entry entry) {
    List<Entry> evicted = new ArrayList<>();
    totalBytes += entry.sizeBytes();
    while (totalBytes > maxBytes && !entries.isEmpty()) {
      evicted.add(entries.pollFirstEntry().getValue());
      totalBytes -= evicted.getLast().sizeBytes();
    }
    entries.put(write, entry);
    return evicted;
  }

  private synchronized void removeEntry(ChannelFuture write) {
    Entry entry = entries.remove(write);
    totalBytes -= entry == null ? 0 : entry.sizeBytes();
  }
}
