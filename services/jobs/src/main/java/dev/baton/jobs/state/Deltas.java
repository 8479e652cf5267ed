package dev.baton.jobs.state;

import dev.baton.jobs.rule.Subtotal;
import dev.baton.scan.aggregate.StateEncoding;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** The encoding of a commit's results: a sequence of measurement number, second and subtotal. */
public final class Deltas {
  /** The result of one measurement for the events that were appended in one second. */
  public record Delta(long measurementNumber, long second, Subtotal subtotal) {}

  private Deltas() {}

  public static byte[] encodeDeltas(List<Delta> deltas) {
    return StateEncoding.encodeState(output -> {
      for (Delta delta : deltas) {
        output.writeInt64NoTag(delta.measurementNumber());
        output.writeInt64NoTag(delta.second());
        delta.subtotal().writeTo(output);
      }
    });
  }

  /**
   * Passes each delta to {@code action}, except those whose measurement is no longer in {@code
   * rulesByNumber}.
   */
  static void decodeDeltas(
      byte[] bytes, Map<Long, RuleState> rulesByNumber, BiConsumer<RuleState, Delta> action) {
    StateEncoding.decodeEntries(
        bytes,
        input -> {
          long measurementNumber = input.readInt64();
          long second = input.readInt64();
          Subtotal subtotal = Subtotal.readFrom(input);
          RuleState rule = rulesByNumber.get(measurementNumber);
          if (rule != null) {
            action.accept(rule, new Delta(measurementNumber, second, subtotal));
          }
        });
  }
}
