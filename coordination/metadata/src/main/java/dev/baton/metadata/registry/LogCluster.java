package dev.baton.metadata.registry;

import java.util.Map;

/**
 * A registered log cluster.
 *
 * @param address its servers, as comma-separated {@code host:port}
 * @param clientProperties may hold secrets, so they never appear in a reply or a log
 * @param retired no new segment may be created there
 */
public record LogCluster(
    String name,
    String engine,
    String address,
    Map<String, String> clientProperties,
    boolean retired) {
  @Override
  public String toString() {
    return name + " (" + engine + " at " + address + ")";
  }
}
