package dev.baton.scan;

import dev.baton.block.Column;
import dev.baton.block.StringDictionary;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Accepts the ways in which tracing systems write some trace or span IDs. Immutable. */
final class IdNotations implements TextMatcher {
  private static final Set<String> ID_FIELDS =
      Set.of(
          "trace.trace_id",
          "trace.span_id",
          "trace.parent_id",
          "trace.link.trace_id",
          "trace.link.span_id");
  private static final Pattern ID =
      Pattern.compile("(0x)?\\p{XDigit}{1,32}|\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private static final Pattern UUID_GROUPS = Pattern.compile("(.{8})(.{4})(.{4})(.{4})(.{12})");
  private static final List<Integer> FULL_DIGIT_COUNTS = List.of(16, 32);

  private static final int UUID_LENGTH = 36;

  /** The notations of more IDs take longer to look up than a dictionary takes to test. */
  private static final int MAX_LOOKUP_ID_COUNT = 6;

  /** In lower case: the IDs as they were given, and their digits. */
  private final Set<String> literals = new HashSet<>();

  /** In lower case and without leading zeros. They match any stored ID of full length. */
  private final Set<String> significantDigits = new HashSet<>();

  /** Those operands that are no IDs. */
  private final Set<String> otherTexts = new HashSet<>();

  /** All notations in one case, which Bloom filters and packed dictionaries can look up. */
  private final @Nullable Membership lookup;

  private final boolean hasLetters;

  IdNotations(String field, Set<String> operands) {
    for (String operand : operands) {
      if (isHexId(field, operand)) {
        addId(operand.toLowerCase(Locale.ROOT));
      } else {
        otherTexts.add(operand);
      }
    }
    hasLetters = literals.stream().flatMapToInt(String::chars).anyMatch(Character::isLetter);
    lookup = operands.size() > MAX_LOOKUP_ID_COUNT ? null : new Membership(listNotations(operands));
  }

  /** Returns whether {@code field} holds IDs, and {@code text} is one in hexadecimal. */
  static boolean isHexId(String field, String text) {
    return ID_FIELDS.contains(field) && ID.matcher(text).matches();
  }

  @Override
  public boolean matchesText(String text) {
    if (text.length() > UUID_LENGTH) {
      return otherTexts.contains(text);
    }
    String id = text.toLowerCase(Locale.ROOT);
    String digits =
        id.length() == UUID_LENGTH && ID.matcher(id).matches() ? id.replace("-", "") : id;
    return literals.contains(id)
        || (FULL_DIGIT_COUNTS.contains(digits.length())
            && significantDigits.contains(removePadding(digits)))
        || otherTexts.contains(text);
  }

  @Override
  public boolean mightMatch(Column column) {
    return lookup == null
        || lookup.mightMatch(column)
        || (hasLetters && column.mightHideMixedCase());
  }

  @Override
  public byte[] createVerdicts(StringDictionary dictionary, int valueCount) {
    return lookup != null && dictionary.isPacked()
        ? lookup.createVerdicts(dictionary, valueCount)
        : TextMatcher.super.createVerdicts(dictionary, valueCount);
  }

  private void addId(String id) {
    String digits = id.replace("0x", "").replace("-", "");
    String significant = removePadding(digits);
    literals.add(id);
    literals.add(digits);
    significantDigits.add(significant);
    // Short IDs of the Events API, such as "01" and "1", stay distinct.
    if (FULL_DIGIT_COUNTS.contains(digits.length())) {
      literals.add(significant);
    }
  }

  private Set<String> listNotations(Set<String> operands) {
    Set<String> notations = new HashSet<>(literals);
    for (String significant : significantDigits) {
      for (int digitCount : FULL_DIGIT_COUNTS) {
        if (significant.length() <= digitCount) {
          String padded = "0".repeat(digitCount - significant.length()) + significant;
          notations.add(padded);
          notations.add(UUID_GROUPS.matcher(padded).replaceFirst("$1-$2-$3-$4-$5"));
        }
      }
    }
    List.copyOf(notations).forEach(notation -> notations.add(notation.toUpperCase(Locale.ROOT)));
    notations.addAll(operands);
    return notations;
  }

  private static String removePadding(String digits) {
    int start = 0;
    while (start < digits.length() - 1 && digits.charAt(start) == '0') {
      start++;
    }
    return digits.substring(start);
  }
}
