package dev.baton.jobs.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one rule's evaluations up to {@code evaluatedSecond}. The state ignores the
 * seconds that it has already passed, so the first logged outcome of each second is the only one
 * that counts.
 *
 * @param problem why the last of them was incomplete
 * @param newKeys additions to a trigger's {@link AlertHistory#knownKeys}. Needs version 4.
 */
public record Evaluation(
    long measurementNumber,
    long revision,
    long evaluatedSecond,
    List<Transition> transitions,
    @Nullable String problem,
    @Nullable List<String> newKeys) {
  /** A group of an alert fires with {@code value}, or resolves if that is null. */
  public record Transition(int alertIndex, String groupKey, long second, @Nullable Number value) {}
}
