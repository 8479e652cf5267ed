package dev.baton.verify.api;

import static java.util.Objects.requireNonNull;

import dev.baton.client.ApiClient;
import dev.baton.client.ApiException;
import dev.baton.client.ClusterClient;
import dev.baton.client.ClusterFile;
import dev.baton.common.InvalidInputException;
import dev.baton.common.Service;
import dev.baton.common.UnavailableException;
import dev.baton.verify.history.TestEnvironment;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/**
 * The nodes of one role as a load balancer sees them: requests go in turn to those whose last
 * readiness check passed, or to all if there is none. Thread-safe.
 */
public final class NodePool implements Service {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(1);
  private static final int CONNECTING_THREAD_COUNT = 16;

  private final ClusterClient cluster;
  private final List<ClusterFile.Node> nodes;
  private final Set<String> unreadyNames = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> lastUnreadyNsByName = new ConcurrentHashMap<>();
  private final AtomicInteger nextIndex = new AtomicInteger();
  private final TaskGroup checkers = new TaskGroup();

  public NodePool(ClusterClient cluster, String role) {
    this.cluster = cluster;
    nodes = cluster.file().getNodes(role).stream().filter(node -> node.url() != null).toList();
    if (nodes.isEmpty()) {
      throw new InvalidInputException("the cluster has no " + role + " node with a url");
    }
    // The first round also opens the connections, a few at a time.
    ParallelCalls.runAll(nodes, CONNECTING_THREAD_COUNT, this::checkReadiness);
    nodes.forEach(node -> checkers.repeatTask(CHECK_INTERVAL, () -> checkReadiness(node)));
  }

  public ClusterFile.Node selectNode() {
    return selectNode(List.of());
  }

  /** Prefers a zone, and then a node, that is not among {@code tried}. */
  public ClusterFile.Node selectNode(Collection<ClusterFile.Node> tried) {
    List<ClusterFile.Node> candidates = preferMatches(nodes, node -> !tried.contains(node));
    candidates = preferMatches(candidates, node -> !unreadyNames.contains(node.name()));
    candidates =
        preferMatches(
            candidates,
            node -> tried.stream().noneMatch(other -> other.zone().equals(node.zone())));
    return candidates.get(Math.floorMod(nextIndex.getAndIncrement(), candidates.size()));
  }

  /** Returns whether {@code node} has failed a readiness check after {@code timeNs}. */
  public boolean wasUnreadySince(ClusterFile.Node node, long timeNs) {
    return lastUnreadyNsByName.getOrDefault(node.name(), Long.MIN_VALUE) > timeNs;
  }

  /** Returns a client of the next node that carries the query key of {@code environment}. */
  public ApiClient connectNext(TestEnvironment environment) {
    return connectNode(selectNode(), environment);
  }

  public ApiClient connectNode(ClusterFile.Node node, TestEnvironment environment) {
    return cluster.connectUrl(requireNonNull(node.url()), environment.queryKey());
  }

  @Override
  public void close() {
    checkers.close();
  }

  private static List<ClusterFile.Node> preferMatches(
      List<ClusterFile.Node> candidates, Predicate<ClusterFile.Node> isPreferred) {
    List<ClusterFile.Node> matches = candidates.stream().filter(isPreferred).toList();
    return matches.isEmpty() ? candidates : matches;
  }

  private void checkReadiness(ClusterFile.Node node) {
    ApiClient client =
        cluster.connectUrl(requireNonNull(node.url()), "").withTimeout(CHECK_TIMEOUT);

    try {
      client.get("/readyz");
      unreadyNames.remove(node.name());
    } catch (ApiException | UnavailableException _) {
      unreadyNames.add(node.name());
      lastUnreadyNsByName.put(node.name(), System.nanoTime());
    }
  }
}
