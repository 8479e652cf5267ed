package dev.baton.metadata.registry;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A registered log cluster.
 *
 * @param address its servers, as comma-separated {@code host:port}
 * @param clientProperties may hold secrets, so they never appear in a reply or a log
 * @param retired no new segment may be created there
 * @param fallback false excludes it as a destination of evacuations; otherwise absent
 */
public record LogCluster(
    String name,
    String engine,
    String address,
    Map<String, String> clientProperties,
    boolean retired,
    @Nullable Boolean fallback) {
  public LogCluster(
      String name,
      String engine,
      String address,
      Map<String, String> clientProperties,
      boolean retired) {
    this(name, engine, address, clientProperties, retired, null);
  }

  /** Returns whether {@code other} differs in client properties and {@code fallback} at most. */
  public boolean hasSameServers(@Nullable LogCluster other) {
    return other != null
        && other.equals(
            new LogCluster(name, engine, address, other.clientProperties, retired, other.fallback));
  }

  public boolean acceptsEvacuations() {
    return !retired && !Boolean.FALSE.equals(fallback);
  }

  @Override
  public String toString() {
    return name + " (" + engine + " at " + address + ")";
  }
}
