package dev.baton.metadata.registry;

import dev.baton.metadata.Table;

/**
 * A query node that has been registered. Its space counts for the size limit until a deployment
 * deletes it from the topology, because another node's installed topology may precede it.
 *
 * @param removalCount how often its name had been deleted from the topology before it was added
 */
public record CountedNode(String zone, int removalCount) {
  /** By node name. Earlier releases ignore it. */
  public static final Table<CountedNode> TABLE = new Table<>("counted-nodes", CountedNode.class, 0);
}
