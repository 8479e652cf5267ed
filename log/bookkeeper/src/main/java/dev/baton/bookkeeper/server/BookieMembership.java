package dev.baton.bookkeeper.server;

import dev.baton.bookkeeper.metadata.BookieList;
import dev.baton.common.Futures;
import dev.baton.engine.LogServerSettings;
import dev.baton.engine.LogServerSettings.Server;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.TableCache;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.ClusterAccess;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Keeps the {@link BookieList} in step with the configured and the registered servers. */
final class BookieMembership {
  private final LogServerSettings settings;
  private final MetadataStore metadata;
  private final TableCache<BookieList> lists;
  private final TableCache<NodeInfo> nodes;

  BookieMembership(LogServerSettings settings, ClusterAccess cluster) {
    this.settings = settings;
    metadata = cluster.metadata();
    lists = cluster.awaitTable(BookieList.TABLE);
    nodes = cluster.awaitTable(Tables.NODES);
  }

  /** Only a server changes its own address, because another's configuration may be old. Blocks. */
  void publishServer(Server self) {
    updateList(list -> list.withAddress(self));
  }

  /** Drops the servers that an operator has removed and replaced. Blocks. */
  void dropRemovedServers() {
    BookieList list = getList();
    if (!list.equals(
        list.withServers(settings.servers(), name -> nodes.getValue(name).isPresent()))) {
      updateList(UnaryOperator.identity());
    }
  }

  boolean isListed(String name) {
    return getList().servers().stream().anyMatch(server -> server.name().equals(name));
  }

  private BookieList getList() {
    return lists.getValue(settings.logCluster()).orElse(BookieList.EMPTY);
  }

  private void updateList(UnaryOperator<BookieList> update) {
    Set<String> members = Futures.awaitResult(metadata.readTable(Tables.NODES)).keySet();
    Futures.awaitResult(
        metadata.updateEntry(
            BookieList.TABLE,
            settings.logCluster(),
            list ->
                update
                    .apply(list.orElse(BookieList.EMPTY))
                    .withServers(settings.servers(), members::contains)));
  }
}
