package dev.baton.node;

/**
 * A fault that the operator must see, but that does not by itself make the node unready.
 *
 * @param message names the file, partition or environment
 */
public record NodeCondition(Kind kind, String message) {
  /** The label of the metric {@code baton_node_conditions}. */
  public enum Kind {
    /** Stored data is invalid or unreadable, and no repair has succeeded. */
    DAMAGE,
    /** Data has fewer copies than it should. */
    MISSING_COPY,
    /** Data is being copied from peers. */
    REPAIR,
    /** Data that no metadata accounts for is kept, and awaits the operator. */
    QUARANTINE,
    /** One partition or environment is not served as promised. */
    DEGRADED
  }
}
