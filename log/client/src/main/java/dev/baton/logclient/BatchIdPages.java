package dev.baton.logclient;

import dev.baton.common.EventLoop;
import dev.baton.log.format.IdRun;
import dev.baton.logclient.protocol.AbandonMethods;
import dev.baton.logclient.protocol.WriterTransport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Replies to {@link AbandonMethods#READ_IDS}. The next request starts at a reply's last sequence,
 * so a reply must omit no ID below that.
 */
public final class BatchIdPages {
  private static final long READ_IDS_TIMEOUT_MS = 5_000;

  private BatchIdPages() {}

  /** Completes with all IDs that {@code nodeName} has for {@code request}. Runs on {@code loop}. */
  public static CompletableFuture<List<IdRun>> fetchAllPages(
      EventLoop loop,
      WriterTransport transport,
      String nodeName,
      AbandonMethods.IdRequest request) {
    return transport
        .callNode(nodeName, AbandonMethods.READ_IDS, request, READ_IDS_TIMEOUT_MS)
        .thenComposeAsync(
            runs -> {
              if (runs.isEmpty()) {
                return CompletableFuture.completedFuture(runs);
              }
              AbandonMethods.IdRequest next =
                  new AbandonMethods.IdRequest(request.partition(), getLastSequence(runs));
              return fetchAllPages(loop, transport, nodeName, next)
                  .thenApply(later -> Stream.concat(runs.stream(), later.stream()).toList());
            },
            loop);
  }

  /** Combines two sources' replies to one request, up to the end of the shorter one. */
  public static List<IdRun> mergePages(List<IdRun> first, List<IdRun> second) {
    if (first.isEmpty() || second.isEmpty()) {
      return first.isEmpty() ? second : first;
    }
    return IdRun.mergeBySequence(
        Stream.concat(first.stream(), second.stream()).toList(),
        0,
        Math.min(getLastSequence(first), getLastSequence(second)) + 1,
        0);
  }

  /** {@code runs} must not be empty. */
  public static long getLastSequence(List<IdRun> runs) {
    return runs.getLast().getEndSequence(runs.getLast().idCount() - 1);
  }
}
