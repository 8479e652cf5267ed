package dev.baton.cli.config;

import dev.baton.metadata.registry.Role;
import dev.baton.transport.NetworkThreads;
import java.time.Duration;

/**
 * Sizes the network threads of each role. An ingest node gets thousands of small messages a second,
 * so its threads handle them in batches. See journal/ingest-threads.md.
 */
public final class NodeThreads {
  /** Network threads decode nothing, and fewer of them share each wake-up among more messages. */
  private static final int THREAD_COUNT = countThreads(2);

  private static final int INGEST_RPC_THREAD_COUNT = countThreads(8);

  private static final Duration INGEST_HTTP_INTERVAL = Duration.ofMillis(8);
  private static final Duration INGEST_RPC_INTERVAL = Duration.ofMillis(3);

  private NodeThreads() {}

  /** An ingest node's writers run on one of these threads too. */
  static NetworkThreads createForRpc(Role role) {
    return role == Role.INGEST
        ? NetworkThreads.createBatching("log-writer", INGEST_RPC_THREAD_COUNT, INGEST_RPC_INTERVAL)
        : new NetworkThreads(THREAD_COUNT);
  }

  /** An ingest node's clients get threads of their own, so that they never delay a heartbeat. */
  public static NetworkThreads selectForHttp(Role role, NetworkThreads rpcThreads) {
    return role == Role.INGEST
        ? NetworkThreads.createBatching("http", THREAD_COUNT, INGEST_HTTP_INTERVAL)
        : rpcThreads;
  }

  private static int countThreads(int coresPerThread) {
    return Math.ceilDiv(Runtime.getRuntime().availableProcessors(), coresPerThread);
  }
}
