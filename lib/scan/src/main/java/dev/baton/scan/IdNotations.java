package dev.baton.scan;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** The ways in which tracing systems write one trace or span ID. */
final class IdNotations {
  private static final Set<String> ID_FIELDS =
      Set.of(
          "trace.trace_id",
          "trace.span_id",
          "trace.parent_id",
          "trace.link.trace_id",
          "trace.link.span_id");
  private static final Pattern ID =
      Pattern.compile("(0x)?\\p{XDigit}{1,32}|\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
  private static final Pattern PADDING = Pattern.compile("^0+(?=.)");
  private static final Pattern UUID_GROUPS = Pattern.compile("(.{8})(.{4})(.{4})(.{4})(.{12})");
  private static final List<Integer> FULL_DIGIT_COUNTS = List.of(16, 32);

  private IdNotations() {}

  /** Returns whether {@code field} holds IDs, and {@code text} is one in hexadecimal. */
  static boolean isHexId(String field, String text) {
    return ID_FIELDS.contains(field) && ID.matcher(text).matches();
  }

  /**
   * Returns the stored texts that equal {@code text} in {@code field}. A list of them, unlike a
   * conversion of each stored value, can be looked up in Bloom filters.
   */
  static Set<String> listNotations(String field, String text) {
    if (!isHexId(field, text)) {
      return Set.of(text);
    }
    String digits = text.replace("0x", "").replace("-", "");
    String significant = PADDING.matcher(digits).replaceFirst("");
    Set<String> notations = new HashSet<>(List.of(text, digits));
    for (int digitCount : FULL_DIGIT_COUNTS) {
      if (significant.length() <= digitCount) {
        String padded = "0".repeat(digitCount - significant.length()) + significant;
        notations.add(padded);
        notations.add(UUID_GROUPS.matcher(padded).replaceFirst("$1-$2-$3-$4-$5"));
      }
      // Short IDs of the Events API, such as "01" and "1", stay distinct.
      if (digits.length() == digitCount) {
        notations.add(significant);
      }
    }
    for (String notation : List.copyOf(notations)) {
      notations.add(notation.toLowerCase(Locale.ROOT));
      notations.add(notation.toUpperCase(Locale.ROOT));
    }
    return notations;
  }
}
