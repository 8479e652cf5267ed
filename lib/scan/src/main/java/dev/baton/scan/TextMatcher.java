package dev.baton.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.block.Column;
import dev.baton.block.StringDictionary;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** A test of strings, and of the JSON text of booleans and nested values. */
@FunctionalInterface
interface TextMatcher {
  byte UNKNOWN_VERDICT = -1;

  boolean matchesText(String text);

  /** Returns false only if no value of the string {@code column} matches. Reads no dictionary. */
  default boolean mightMatch(Column column) {
    return true;
  }

  /**
   * Returns 1, 0 or {@link #UNKNOWN_VERDICT} for each entry, of which at most {@code valueCount}
   * will be needed.
   */
  default byte[] createVerdicts(StringDictionary dictionary, int valueCount) {
    byte[] verdicts = new byte[dictionary.size()];
    Arrays.fill(verdicts, UNKNOWN_VERDICT);
    return verdicts;
  }

  /** Compares with a bound. The JSON text of an array has no meaningful order. */
  @FunctionalInterface
  interface Inequality extends TextMatcher {}

  /**
   * Accepts exactly {@code texts}. If they are few, they are looked up in a dictionary as it is
   * stored.
   */
  record Membership(Set<String> texts, List<byte[]> encodedTexts) implements TextMatcher {
    private static final int MAX_LOOKUP_COUNT = 12;

    Membership(Set<String> texts) {
      this(
          texts,
          texts.stream()
              .filter(UTF_8.newEncoder()::canEncode)
              .map(text -> text.getBytes(UTF_8))
              .toList());
    }

    @Override
    public boolean matchesText(String text) {
      return texts.contains(text);
    }

    @Override
    public boolean mightMatch(Column column) {
      return texts.size() > MAX_LOOKUP_COUNT
          || encodedTexts.stream().anyMatch(column::mightContain);
    }

    @Override
    public byte[] createVerdicts(StringDictionary dictionary, int valueCount) {
      if (texts.size() > MAX_LOOKUP_COUNT) {
        return TextMatcher.super.createVerdicts(dictionary, valueCount);
      }
      byte[] verdicts = new byte[dictionary.size()];
      for (byte[] text : encodedTexts) {
        for (int code = dictionary.findCode(text, 0);
            code >= 0;
            code = dictionary.findCode(text, code + 1)) {
          verdicts[code] = 1;
        }
      }
      return verdicts;
    }
  }

  /** Accepts the texts that contain {@code part}. One search covers all of a dictionary's bytes. */
  record Substring(String part) implements TextMatcher {
    private static final int MIN_SEARCHED_ENTRY_COUNT = 128;

    @Override
    public boolean matchesText(String text) {
      if (part.length() <= SubstringSearch.MAX_SHORT_PATTERN_LENGTH
          || text.length() < part.length()) {
        return text.contains(part);
      }
      byte[] bytes = text.getBytes(UTF_8);
      return SubstringSearch.findPattern(bytes, 0, bytes.length, part.getBytes(UTF_8)) >= 0;
    }

    @Override
    public byte[] createVerdicts(StringDictionary dictionary, int valueCount) {
      if (dictionary.size() < MIN_SEARCHED_ENTRY_COUNT
          || valueCount < dictionary.size() / 2
          || part.isEmpty()) {
        return TextMatcher.super.createVerdicts(dictionary, valueCount);
      }
      byte[] entries = dictionary.getUtf8Bytes();
      int[] offsets = dictionary.getUtf8Offsets();
      byte[] pattern = part.getBytes(UTF_8);
      byte[] verdicts = new byte[dictionary.size()];
      for (int code = 0; code < verdicts.length; code++) {
        if (offsets[code + 1] - offsets[code] < pattern.length) {
          continue;
        }
        int match =
            SubstringSearch.findPattern(entries, offsets[code], offsets[verdicts.length], pattern);
        if (match < 0) {
          break;
        }
        while (offsets[code + 1] <= match) {
          code++;
        }
        verdicts[code] = (byte) (match + pattern.length <= offsets[code + 1] ? 1 : 0);
      }
      return verdicts;
    }
  }
}
