package dev.baton.bookkeeper.client;

import dev.baton.bookkeeper.metadata.BookieStatus;
import dev.baton.bookkeeper.metadata.LedgerRecord;
import dev.baton.engine.LogServerSettings.Server;
import dev.baton.log.segment.HealthCheck;
import dev.baton.log.segment.HealthCheck.Outcome;
import dev.baton.metadata.registry.LogCluster;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Checks a log cluster by its list of bookies and by what each reports. */
final class BookieHealth {

  private static final long LOW_SPACE_BYTES = 2L << 30;

  private final LogCluster logCluster;
  private final List<Server> servers;
  private final Map<String, BookieStatus> statuses;

  BookieHealth(LogCluster logCluster, List<Server> servers, Map<String, BookieStatus> statuses) {
    this.logCluster = logCluster;
    this.servers = servers;
    this.statuses = statuses;
  }

  List<HealthCheck> runChecks() {
    if (servers.isEmpty()) {
      return List.of(
          new HealthCheck(
              "reachability",
              Outcome.FAILED,
              "no log server of log cluster \"" + logCluster.name() + "\" has ever started",
              "Start log nodes with that log cluster name at " + logCluster.address() + "."));
    }
    return statuses.isEmpty()
        ? List.of(
            checkZones(),
            checkReachability(),
            createUnknownCheck("durability"),
            createUnknownCheck("free_space"))
        : List.of(checkZones(), checkReachability(), checkDurability(), checkFreeSpace());
  }

  private static HealthCheck createUnknownCheck(String name) {
    return new HealthCheck(
        name, Outcome.WARNING, "unknown, because no log server answers", "Start the log servers.");
  }

  private HealthCheck checkZones() {
    Set<String> zones = listZones(_ -> true);
    String detail = "%d log servers in zones %s".formatted(servers.size(), zones);
    return zones.size() >= LedgerRecord.COPY_COUNT
        ? HealthCheck.passed("zones", detail)
        : new HealthCheck(
            "zones",
            Outcome.FAILED,
            detail,
            "Add log servers to \"" + logCluster.name() + "\" so that it spans 3 zones.");
  }

  private HealthCheck checkReachability() {
    Predicate<Server> isReachable = server -> statuses.containsKey(server.name());
    List<String> unreachable =
        servers.stream()
            .filter(isReachable.negate())
            .map(server -> server.name() + " at " + server.endpoint())
            .toList();
    return unreachable.isEmpty()
        ? HealthCheck.passed("reachability", "all log servers answer")
        : new HealthCheck(
            "reachability",
            checkQuorum(isReachable),
            "no answer from " + String.join(", ", unreachable),
            "Start these log servers, and check their addresses and credentials.");
  }

  private HealthCheck checkDurability() {
    List<String> stale = listBookies(BookieStatus::staleDisk);
    if (listZones(server -> stale.contains(server.name())).size() >= LedgerRecord.ACK_QUORUM) {
      return new HealthCheck(
          "durability",
          Outcome.FAILED,
          stale
              + " have empty, old or damaged disks, so the ends of the open segments that they share may be unknown",
          "Keep all log servers running: they repair damaged records within a minute. If one of them is on the wrong disk, or its latest disk still exists, restart it on that disk. Only if neither helps, run \"baton log-cluster abandon "
              + logCluster.name()
              + "\", which lists what would be lost, and changes nothing without --accept-data-loss.");
    }
    Optional<BookieStatus.LostEntry> lost =
        statuses.values().stream().flatMap(status -> status.listLostEntries().stream()).findFirst();
    if (lost.isPresent()) {
      return new HealthCheck(
          "durability",
          Outcome.FAILED,
          "no log server has " + lost.get(),
          "If a log server is on the wrong disk, or its latest disk still exists, restart it on that disk. Otherwise run \"baton log-cluster abandon "
              + logCluster.name()
              + "\", which lists what would be lost, and changes nothing without --accept-data-loss. A partly lost segment is reported until every consumer has read past it.");
    }
    List<String> repairing =
        listBookies(status -> status.staleDisk() || status.incompleteLedgerCount() > 0);
    return repairing.isEmpty()
        ? HealthCheck.passed("durability", "appends are fsynced in 2 of 3 zones")
        : new HealthCheck(
            "durability",
            Outcome.WARNING,
            repairing + " are copying records that they missed",
            "Keep the other log servers running until the copy has finished.");
  }

  private HealthCheck checkFreeSpace() {
    String remedy =
        "Free or add disk space, let the consumers catch up, or lower the log's minimum retention.";
    List<String> full = listBookies(status -> !status.writable());
    if (!full.isEmpty()) {
      return new HealthCheck(
          "free_space",
          checkQuorum(server -> !full.contains(server.name())),
          "the disks of " + full + " are full",
          remedy);
    }
    List<String> low = listBookies(status -> status.freeBytes() < LOW_SPACE_BYTES);
    long leastFreeBytes =
        statuses.values().stream().mapToLong(BookieStatus::freeBytes).min().orElse(0);
    return low.isEmpty()
        ? HealthCheck.passed(
            "free_space",
            "each log server that answers has at least " + (leastFreeBytes >> 20) + " MiB free")
        : new HealthCheck(
            "free_space", Outcome.WARNING, low + " have less than 2 GiB free", remedy);
  }

  private Outcome checkQuorum(Predicate<Server> isUsable) {
    return listZones(isUsable).size() >= LedgerRecord.ACK_QUORUM ? Outcome.WARNING : Outcome.FAILED;
  }

  private Set<String> listZones(Predicate<Server> filter) {
    return servers.stream()
        .filter(filter)
        .map(Server::zone)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private List<String> listBookies(Predicate<BookieStatus> filter) {
    return statuses.values().stream().filter(filter).map(BookieStatus::name).sorted().toList();
  }
}
