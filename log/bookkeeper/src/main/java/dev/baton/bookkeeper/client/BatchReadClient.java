package dev.baton.bookkeeper.client;

import dev.baton.common.ThreadEventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.ReferenceCounted;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.PerChannelBookieClientPool;

/**
 * Separate connections for batch reads, so that large replies delay no append, fence or poll.
 *
 * <p>BookKeeper's decoder retains each batch once too often, and expects the callback to release
 * it. A reply that arrives after its timeout has no callback and would leak, so it is released here
 * instead.
 */
final class BatchReadClient extends ChannelClients {
  private final Map<String, Long> lastReplyMs = new ConcurrentHashMap<>();

  BatchReadClient(ClientConfiguration configuration, EventLoopGroup threads, BookKeeper client)
      throws IOException {
    super(configuration, threads, client.getMainWorkerPool(), client);
  }

  /** Connects unless it is connected, so that a takeover's first read waits for no handshake. */
  void connectTo(String bookie) {
    Optional.ofNullable(lookupClient(BookieId.parse(bookie)))
        .ifPresent(PerChannelBookieClientPool::initialize);
  }

  boolean hasRepliedSince(String bookie, long monotonicMs) {
    return lastReplyMs.getOrDefault(bookie, Long.MIN_VALUE) > monotonicMs;
  }

  @Override
  void onReply(BookieId bookie, Object reply) {
    if (reply instanceof ReferenceCounted batch && batch.refCnt() > 1) {
      batch.release();
    }
    lastReplyMs.put(bookie.getId(), ThreadEventLoop.readMonotonicMs());
  }
}
