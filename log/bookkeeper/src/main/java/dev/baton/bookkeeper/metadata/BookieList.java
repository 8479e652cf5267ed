package dev.baton.bookkeeper.metadata;

import dev.baton.engine.LogServerSettings;
import dev.baton.metadata.Table;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * All bookies of a log cluster, running or not. Each bookie merges in the list that it was
 * configured with.
 */
public record BookieList(List<LogServerSettings.Server> servers) {
  /** By log cluster name. */
  public static final Table<BookieList> TABLE = new Table<>("bookies", BookieList.class, 0);

  public static final BookieList EMPTY = new BookieList(List.of());

  /** Returns {@code configured} and those other servers whose names pass {@code isMember}. */
  public BookieList withServers(
      List<LogServerSettings.Server> configured, Predicate<String> isMember) {
    SortedMap<String, LogServerSettings.Server> byName = new TreeMap<>();
    servers.stream()
        .filter(server -> isMember.test(server.name()))
        .forEach(server -> byName.put(server.name(), server));
    configured.forEach(server -> byName.put(server.name(), server));
    return new BookieList(List.copyOf(byName.values()));
  }
}
