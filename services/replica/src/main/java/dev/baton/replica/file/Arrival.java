package dev.baton.replica.file;

import java.util.ArrayList;
import java.util.List;

/**
 * All events below {@code endSequence} had arrived at {@code timeMs}. Unlike a file's time, it
 * survives merges.
 */
public record Arrival(long timeMs, long endSequence) {
  /**
   * The distance between samples is at most this fraction of their age, so their count is
   * logarithmic.
   */
  private static final int SAMPLES_PER_AGE = 16;

  static List<Arrival> appendSample(List<Arrival> samples, Arrival latest) {
    List<Arrival> kept = new ArrayList<>();
    for (Arrival sample : samples) {
      if (kept.size() >= 2
          && sample.timeMs - kept.get(kept.size() - 2).timeMs
              <= (latest.timeMs - sample.timeMs) / SAMPLES_PER_AGE) {
        kept.removeLast();
      }
      kept.add(sample);
    }
    kept.add(latest);
    return kept;
  }
}
