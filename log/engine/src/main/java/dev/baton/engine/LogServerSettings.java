package dev.baton.engine;

import dev.baton.common.Endpoint;
import dev.baton.common.InvalidInputException;
import java.util.List;

/**
 * The configuration of one log server.
 *
 * @param bindHost the interface to listen on
 * @param servers all servers of the log cluster, this node included, in the same order on each
 */
public record LogServerSettings(String logCluster, String bindHost, List<Server> servers) {
  /**
   * One server's advertised addresses.
   *
   * @param coordinationEndpoint a second port, for an engine that runs its own quorum
   */
  public record Server(
      String name, String zone, Endpoint endpoint, Endpoint coordinationEndpoint) {}

  /** Returns the server called {@code name}, or throws {@link InvalidInputException}. */
  public Server findServer(String name) {
    return servers.stream()
        .filter(server -> server.name().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new InvalidInputException(
                "servers of log cluster \"" + logCluster + "\" must include \"" + name + "\""));
  }
}
