package dev.baton.scan;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;

/** The operator of a {@link Filter}. The six comparisons also serve havings and thresholds. */
public enum FilterOperator {
  EQUAL("="),
  NOT_EQUAL("!="),
  GREATER(">"),
  GREATER_OR_EQUAL(">="),
  LESS("<"),
  LESS_OR_EQUAL("<="),
  IN("in"),
  NOT_IN("not-in"),
  EXISTS("exists"),
  DOES_NOT_EXIST("does-not-exist"),
  CONTAINS("contains"),
  DOES_NOT_CONTAIN("does-not-contain"),
  STARTS_WITH("starts-with"),
  DOES_NOT_START_WITH("does-not-start-with"),
  ENDS_WITH("ends-with"),
  DOES_NOT_END_WITH("does-not-end-with"),
  MATCHES("matches"),
  DOES_NOT_MATCH("does-not-match");

  private final String symbol;

  FilterOperator(String symbol) {
    this.symbol = symbol;
  }

  /** Parses {@code text} in any letter case, or throws {@link InvalidInputException}. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static FilterOperator parse(String text) {
    return Specifications.parseOperator(values(), text);
  }

  /** Returns whether this is one of {@code = != > >= < <=}. */
  public boolean isComparison() {
    return compareTo(LESS_OR_EQUAL) <= 0;
  }

  /** Applies this comparison to {@code order}, the result of a three-way comparison. */
  public boolean acceptsOrder(int order) {
    return switch (this) {
      case EQUAL -> order == 0;
      case NOT_EQUAL -> order != 0;
      case GREATER -> order > 0;
      case GREATER_OR_EQUAL -> order >= 0;
      case LESS -> order < 0;
      case LESS_OR_EQUAL -> order <= 0;
      default -> throw new IllegalStateException(symbol + " is not a comparison");
    };
  }

  /** Returns the operator that this one negates, or this one if it is not a negation. */
  FilterOperator removeNegation() {
    return switch (this) {
      case NOT_EQUAL -> EQUAL;
      case NOT_IN -> IN;
      case DOES_NOT_EXIST -> EXISTS;
      case DOES_NOT_CONTAIN -> CONTAINS;
      case DOES_NOT_START_WITH -> STARTS_WITH;
      case DOES_NOT_END_WITH -> ENDS_WITH;
      case DOES_NOT_MATCH -> MATCHES;
      default -> this;
    };
  }

  @JsonValue
  @Override
  public String toString() {
    return symbol;
  }
}
