package dev.baton.scan;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;

/** The aggregate function of a {@link Calculation}. */
public enum CalculationOperator {
  COUNT,
  SUM,
  /** The increase of a counter per second. */
  RATE_SUM,
  AVG,
  MIN,
  MAX,
  COUNT_DISTINCT,
  HEATMAP,
  P001(1),
  P01(10),
  P05(50),
  P10(100),
  P20(200),
  P25(250),
  P50(500),
  P75(750),
  P80(800),
  P90(900),
  P95(950),
  P99(990),
  P999(999);

  private final int permille;

  CalculationOperator() {
    this(0);
  }

  CalculationOperator(int permille) {
    this.permille = permille;
  }

  /** Parses {@code text} in any letter case, or throws {@link InvalidInputException}. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static CalculationOperator parse(String text) {
    return Specifications.parseOperator(values(), text);
  }

  /** Returns the rank of a percentile in thousandths, and 0 for any other operator. */
  public int permille() {
    return permille;
  }

  /** Returns whether this is a percentile or {@link #HEATMAP}. */
  public boolean isDistribution() {
    return permille > 0 || this == HEATMAP;
  }

  @JsonValue
  @Override
  public String toString() {
    return name();
  }
}
