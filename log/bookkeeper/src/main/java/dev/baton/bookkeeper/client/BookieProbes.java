package dev.baton.bookkeeper.client;

import dev.baton.bookkeeper.metadata.BookieStatus;
import dev.baton.engine.LogServerSettings.Server;
import dev.baton.log.segment.Availability;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Derives a log cluster's {@link Availability} from the statuses of its bookies. */
final class BookieProbes {
  private BookieProbes() {}

  /**
   * A stalled bookie counts only if another is down or full. Otherwise the result would become
   * {@link Availability#QUORUM}, in which writers wait longest for a slow cluster.
   */
  static CompletableFuture<Availability> probeServers(
      List<Server> servers,
      Function<String, CompletableFuture<BookieStatus>> readStatus,
      long timeoutMs) {
    Map<Server, CompletableFuture<BookieStatus>> statuses =
        servers.stream()
            .collect(Collectors.toMap(server -> server, server -> readStatus.apply(server.name())));
    return combineStatuses(statuses, BookieStatus::writable, timeoutMs)
        .thenCombine(
            combineStatuses(statuses, BookieStatus::acceptsAppendsNow, timeoutMs),
            (writable, accepting) -> writable == Availability.QUORUM ? accepting : writable);
  }

  private static CompletableFuture<Availability> combineStatuses(
      Map<Server, CompletableFuture<BookieStatus>> statuses,
      Predicate<BookieStatus> isUsable,
      long timeoutMs) {
    return Availability.fromProbes(
        statuses.entrySet().stream()
            .map(entry ->
                new Availability.ServerProbe(
                    entry.getKey().zone(), entry.getValue().thenApply(isUsable::test)))
            .toList(),
        timeoutMs);
  }
}
