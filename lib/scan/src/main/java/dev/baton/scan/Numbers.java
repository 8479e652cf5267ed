package dev.baton.scan;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Exact comparison and parsing across 64-bit integers and doubles. */
public final class Numbers {
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(\\d{1,40}(\\.\\d{0,40})?|\\.\\d{1,40})([eE][+-]?\\d{1,3})?");

  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d+");

  private Numbers() {}

  /** Compares by mathematical value. Neither argument may be NaN. */
  public static int compare(Number left, Number right) {
    Number first = normalize(left);
    Number second = normalize(right);
    if (first instanceof Long integer) {
      return second instanceof Long other
          ? Long.compare(integer, other)
          : compareMixed(integer, second.doubleValue());
    }
    return second instanceof Long other
        ? -compareMixed(other, first.doubleValue())
        : Double.compare(first.doubleValue(), second.doubleValue());
  }

  /**
   * Returns a {@code Long} if {@code number} equals one, and otherwise the nearest {@code Double}.
   */
  static Number normalize(Number number) {
    if (number instanceof Long || isLong(number.doubleValue())) {
      return number instanceof Long ? number : Long.valueOf((long) number.doubleValue());
    }
    return number.doubleValue();
  }

  /** Returns whether a {@code long} equals {@code value}. */
  public static boolean isLong(double value) {
    return (double) (long) value == value && value < 0x1p63;
  }

  /** Returns the normalized number that {@code text} spells in decimal, or null. */
  static @Nullable Number parseNumber(String text) {
    if (text.isEmpty() || text.charAt(0) > '9' || !DECIMAL.matcher(text).matches()) {
      return null;
    }
    BigDecimal decimal = new BigDecimal(text);
    long integer = decimal.longValue();
    return decimal.compareTo(BigDecimal.valueOf(integer)) == 0
        ? Long.valueOf(integer)
        : normalize(decimal.doubleValue());
  }

  /** Returns the text of a filter's operand or of a number, which never has an exponent. */
  static String formatValue(Object value) {
    String text = value.toString();
    return value instanceof Double && text.contains("E")
        ? new BigDecimal(text).stripTrailingZeros().toPlainString()
        : text;
  }

  /**
   * Compares two numbers or decimal texts whose normalized values are equal. They differ only if
   * one is an integer above 64 bits.
   */
  static int compareUnrounded(Object left, Object right) {
    return toUnrounded(left).compareTo(toUnrounded(right));
  }

  private static BigDecimal toUnrounded(Object value) {
    String text = value.toString();
    if (INTEGER.matcher(text).matches()) {
      return new BigDecimal(text);
    }
    Number number =
        value instanceof Number given ? normalize(given) : requireNonNull(parseNumber(text));
    return number instanceof Long integer
        ? BigDecimal.valueOf(integer)
        : new BigDecimal(Math.clamp(number.doubleValue(), -Double.MAX_VALUE, Double.MAX_VALUE));
  }

  private static int compareMixed(long integer, double real) {
    if (real >= 0x1p63) {
      return -1;
    }
    long truncated = (long) real;
    return integer != truncated
        ? Long.compare(integer, truncated)
        : (int) Math.signum((double) truncated - real);
  }
}
