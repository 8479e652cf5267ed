package dev.baton.log.segment;

import java.util.Set;

/** One finding about a log cluster. {@code remedy} is empty if the check passed. */
public record HealthCheck(String name, Outcome outcome, String detail, String remedy) {
  private static final Set<String> RECORD_CHECK_NAMES =
      Set.of("reachability", "identity", "durability");

  /** A failure blocks a switch to the cluster; a warning does not. */
  public enum Outcome {
    PASSED,
    WARNING,
    FAILED
  }

  public static HealthCheck passed(String name, String detail) {
    return new HealthCheck(name, Outcome.PASSED, detail, "");
  }

  /** Returns whether some servers are unreachable or lack records, if only a minority. */
  public boolean indicatesMissingCopies() {
    return outcome != Outcome.PASSED && RECORD_CHECK_NAMES.contains(name);
  }

  /** Returns whether servers answer in too few zones for a quorum. */
  public boolean indicatesOutage() {
    return outcome == Outcome.FAILED && name.equals("reachability");
  }

  /** Returns whether stored records may be unreadable. A full or misplaced cluster serves them. */
  public boolean threatensRecords() {
    return outcome == Outcome.FAILED && RECORD_CHECK_NAMES.contains(name);
  }
}
