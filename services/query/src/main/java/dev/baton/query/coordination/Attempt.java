package dev.baton.query.coordination;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How a set of partitions has been tried so far.
 *
 * @param refusingNodes skipped for the rest of this round
 * @param excludedNodes failed or still working, and skipped in every round
 */
record Attempt(
    int round, Set<String> refusingNodes, Set<String> excludedNodes, String lastProblem) {
  Attempt addRefusal(String node, String problem) {
    return new Attempt(round, addNode(refusingNodes, node), excludedNodes, node + ": " + problem);
  }

  Attempt excludeNode(String node, String problem) {
    return new Attempt(round, refusingNodes, addNode(excludedNodes, node), node + ": " + problem);
  }

  private static Set<String> addNode(Set<String> nodes, String node) {
    return Stream.concat(nodes.stream(), Stream.of(node)).collect(Collectors.toSet());
  }
}
