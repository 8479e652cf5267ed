package dev.baton.log.simulation;

import java.util.function.BiPredicate;

/**
 * A sustained fault of the links that match a predicate of source and target. As with TCP, no
 * message is lost: what is still held at {@code endMs} is delivered then.
 */
public final class Impairment {
  private final BiPredicate<String, String> links;
  private final long endMs;
  private final long delayMs;
  private final double bytesPerMs;
  private double queueEndMs;

  private Impairment(
      BiPredicate<String, String> links, long endMs, long delayMs, double bytesPerMs) {
    this.links = links;
    this.endMs = endMs;
    this.delayMs = delayMs;
    this.bytesPerMs = bytesPerMs;
  }

  public static Impairment ofCut(BiPredicate<String, String> links, long endMs) {
    return ofDelay(links, endMs, endMs);
  }

  public static Impairment ofDelay(BiPredicate<String, String> links, long endMs, long delayMs) {
    return new Impairment(links, endMs, delayMs, Double.POSITIVE_INFINITY);
  }

  /** The links share one queue. */
  public static Impairment ofBandwidth(
      BiPredicate<String, String> links, long endMs, double bytesPerMs) {
    return new Impairment(links, endMs, 0, bytesPerMs);
  }

  /** Returns when a message leaves that would otherwise leave at {@code departureMs}. */
  long delayMessage(String source, String target, int byteCount, long departureMs) {
    if (departureMs >= endMs || !links.test(source, target)) {
      return departureMs;
    }
    if (Double.isInfinite(bytesPerMs)) {
      return Math.min(departureMs + delayMs, endMs);
    }
    queueEndMs = Math.max(queueEndMs, (double) departureMs) + byteCount / bytesPerMs;
    return Math.min((long) queueEndMs, endMs);
  }
}
