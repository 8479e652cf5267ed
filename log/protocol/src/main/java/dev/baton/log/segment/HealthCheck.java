package dev.baton.log.segment;

/** One finding about a log cluster. {@code remedy} is empty if the check passed. */
public record HealthCheck(String name, Outcome outcome, String detail, String remedy) {
  /** A failure blocks a switch to the cluster; a warning does not. */
  public enum Outcome {
    PASSED,
    WARNING,
    FAILED
  }

  public static HealthCheck passed(String name, String detail) {
    return new HealthCheck(name, Outcome.PASSED, detail, "");
  }
}
