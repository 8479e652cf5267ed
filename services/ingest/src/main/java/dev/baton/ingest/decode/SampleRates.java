package dev.baton.ingest.decode;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;

/** Converts what clients send as a sample rate to the integer that is stored. */
public final class SampleRates {
  private SampleRates() {}

  /** Returns the nearest valid rate, and 1 for NaN. */
  public static int roundRate(double rate) {
    return Math.clamp(Math.round(rate), 1, Integer.MAX_VALUE);
  }

  /** Returns 1 for text that is no number. */
  public static int parseRate(byte[] text, int offset, int length) {
    if (length == 0 || (length == 1 && text[offset] == '1')) {
      return 1;
    }
    try {
      return roundRate(JavaDoubleParser.parseDouble(text, offset, length));
    } catch (NumberFormatException _) {
      return 1;
    }
  }
}
