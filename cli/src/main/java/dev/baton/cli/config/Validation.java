package dev.baton.cli.config;

import dev.baton.common.InvalidInputException;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks of configuration values, with messages that name the key and the value. */
final class Validation {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,252}");

  private Validation() {}

  static <T> T requirePresent(String key, @Nullable T value) {
    if (value == null) {
      throw new InvalidInputException(key + " is required");
    }
    return value;
  }

  /** Names become paths, host names and unit names, so they are limited to what is safe there. */
  static String normalizeName(String key, @Nullable String value) {
    String name = requirePresent(key, value).strip();
    if (!NAME.matcher(name).matches()) {
      throw new InvalidInputException(
          "%s \"%s\" may contain only letters, digits, '.', '_' and '-'".formatted(key, value));
    }
    return name.toLowerCase(Locale.ROOT);
  }

  static void requireRange(String key, @Nullable Number value, long minimum, long maximum) {
    if (value != null && (value.longValue() < minimum || value.longValue() > maximum)) {
      throw new InvalidInputException(
          "%s %s must be between %d and %d".formatted(key, value, minimum, maximum));
    }
  }
}
