package dev.baton.ingest.decode;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.math.BigDecimal;

/** Spells the doubles of binary encodings in nested values, which queries compare as JSON text. */
public final class JsonDoubles {
  // Within these bounds, the text is about as long as that of any other double.
  private static final double MIN_PLAIN_MAGNITUDE = 1e-9;
  private static final double MAX_PLAIN_MAGNITUDE = 1e21;

  private JsonDoubles() {}

  /** Avoids the exponent that Java gives below 0.001 and from 10^7. A fraction keeps the type. */
  public static void writeDouble(JsonGenerator json, double value) throws IOException {
    double magnitude = Math.abs(value);
    if ((magnitude >= MIN_PLAIN_MAGNITUDE && magnitude < 1e-3)
        || (magnitude >= 1e7 && magnitude < MAX_PLAIN_MAGNITUDE)) {
      BigDecimal decimal = BigDecimal.valueOf(value).stripTrailingZeros();
      json.writeNumber(decimal.setScale(Math.max(1, decimal.scale())).toPlainString());
    } else {
      json.writeNumber(value);
    }
  }
}
