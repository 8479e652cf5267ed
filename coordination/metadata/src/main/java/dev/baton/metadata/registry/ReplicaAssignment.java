package dev.baton.metadata.registry;

import java.util.List;

/** The state of {@link Placement#replicas()}, which stores it as a list. */
public sealed interface ReplicaAssignment {
  /** Two nodes, or fewer if the cluster has too few zones. */
  record Stable(List<String> nodes) implements ReplicaAssignment {}

  /** {@code incoming} replaces {@code outgoing} once it and {@code staying} have caught up. */
  record Moving(String outgoing, String staying, String incoming) implements ReplicaAssignment {
    @Override
    public List<String> nodes() {
      return List.of(outgoing, staying, incoming);
    }
  }

  List<String> nodes();

  static ReplicaAssignment of(List<String> nodes) {
    return nodes.size() > 2
        ? new Moving(nodes.get(0), nodes.get(1), nodes.get(2))
        : new Stable(List.copyOf(nodes));
  }
}
