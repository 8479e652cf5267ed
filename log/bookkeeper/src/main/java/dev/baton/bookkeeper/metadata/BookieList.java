package dev.baton.bookkeeper.metadata;

import dev.baton.engine.LogServerSettings.Server;
import dev.baton.metadata.Table;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * All bookies of a log cluster, running or not. Each bookie merges in the list that it was
 * configured with.
 */
public record BookieList(List<Server> servers) {
  /** By log cluster name. */
  public static final Table<BookieList> TABLE = new Table<>("bookies", BookieList.class, 0);

  public static final BookieList EMPTY = new BookieList(List.of());

  /** Returns this list with {@code server} in place of any of the same name. */
  public BookieList withAddress(Server server) {
    SortedMap<String, Server> byName = indexServers();
    byName.put(server.name(), server);
    return new BookieList(List.copyOf(byName.values()));
  }

  /**
   * Adds the {@code configured} servers whose names are new. A server whose name fails {@code
   * isMember} stays only while its zone has no member, because a segment needs three zones.
   */
  public BookieList withServers(List<Server> configured, Predicate<String> isMember) {
    SortedMap<String, Server> byName = indexServers();
    configured.forEach(server -> byName.putIfAbsent(server.name(), server));
    Set<String> memberZones =
        byName.values().stream()
            .filter(server -> isMember.test(server.name()))
            .map(Server::zone)
            .collect(Collectors.toSet());
    return new BookieList(
        byName.values().stream()
            .filter(server -> isMember.test(server.name()) || !memberZones.contains(server.zone()))
            .toList());
  }

  private SortedMap<String, Server> indexServers() {
    SortedMap<String, Server> byName = new TreeMap<>();
    servers.forEach(server -> byName.put(server.name(), server));
    return byName;
  }
}
