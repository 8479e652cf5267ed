package dev.baton.ingest.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** Tells the span IDs of the Events API, which may be any text, from what stands for no ID. */
final class SpanIds {
  static final long NO_ID = 0;

  private static final Pattern NON_LETTERS = Pattern.compile("\\P{L}");

  /** The letters of placeholders such as "-", "0x00", "N/A" and an unexpanded "%X{span_id}". */
  private static final Set<String> PLACEHOLDER_LETTERS =
      Set.of(
          "",
          "x",
          "na",
          "nan",
          "nil",
          "null",
          "none",
          "empty",
          "false",
          "unset",
          "notset",
          "missing",
          "invalid",
          "unknown",
          "undefined",
          "novalue",
          "spanid",
          "xspanid");

  private SpanIds() {}

  /** Returns {@link #NO_ID} for a placeholder. */
  static long hashId(byte[] text, int offset, int length) {
    return isValidId(text, offset, length)
        ? Hashing.xxh3_64().hashBytesToLong(text, offset, length)
        : NO_ID;
  }

  /** Returns {@link #NO_ID} for the placeholders 0 and -1. */
  static long hashId(long id) {
    return id == -1 ? NO_ID : id;
  }

  private static boolean isValidId(byte[] text, int offset, int length) {
    for (int i = offset; i < offset + length; i++) {
      if (text[i] >= '1' && text[i] <= '9') {
        return !(length == 2 && text[offset] == '-' && text[i] == '1');
      }
    }
    String letters = NON_LETTERS.matcher(new String(text, offset, length, UTF_8)).replaceAll("");
    return !PLACEHOLDER_LETTERS.contains(letters.toLowerCase(Locale.ROOT));
  }
}
