package dev.baton.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * The strings of a column, unsorted, as valid UTF-8. It may have entries that no row uses. Entries
 * are distinct, except in a merged string field whose values rarely repeat, and in JSON that
 * differed only in its escapes. Not thread-safe.
 */
public final class StringDictionary {
  private TextForm form;
  private byte[] bytes;
  private int[] offsets;

  StringDictionary(TextForm form, byte[] bytes, int[] offsets) {
    this.form = form;
    this.bytes = bytes;
    this.offsets = offsets;
  }

  public int size() {
    return offsets.length - 1;
  }

  public String getString(int code) {
    return form == TextForm.PLAIN
        ? new String(bytes, offsets[code], getStoredLength(code), UTF_8)
        : new String(form.unpackText(bytes, offsets[code], getStoredLength(code)), UTF_8);
  }

  /** Returns the first code of {@code utf8} that is at least {@code fromCode}, or -1. */
  public int findCode(byte[] utf8, int fromCode) {
    byte[] stored = form.convertToStored(utf8);
    for (int code = fromCode; stored != null && code < size(); code++) {
      if (Arrays.equals(bytes, offsets[code], offsets[code + 1], stored, 0, stored.length)) {
        return code;
      }
    }
    return -1;
  }

  /** Returns the array that holds all entries as UTF-8. The caller must not modify it. */
  public byte[] getUtf8Bytes() {
    unpackEntries();
    return bytes;
  }

  /** Returns where an entry starts in {@link #getUtf8Bytes()}. */
  public int getUtf8Offset(int code) {
    unpackEntries();
    return offsets[code];
  }

  /**
   * Returns each entry's {@link #getUtf8Offset}, then the end of the last. The caller must not
   * modify it.
   */
  public int[] getUtf8Offsets() {
    unpackEntries();
    return offsets;
  }

  public int getUtf8Length(int code) {
    return form.computeTextLength(getStoredLength(code));
  }

  /** Returns true only if all entries are identifiers in lower case. */
  public boolean isPacked() {
    return form != TextForm.PLAIN;
  }

  TextForm form() {
    return form;
  }

  /** Returns the index in {@code target} of an entry in its present form. */
  int internEntry(int code, WordTable target) {
    return target.internBytes(bytes, offsets[code], getStoredLength(code));
  }

  private int getStoredLength(int code) {
    return offsets[code + 1] - offsets[code];
  }

  /** Converts the entries to plain text. */
  void unpackEntries() {
    if (form == TextForm.PLAIN) {
      return;
    }
    int[] textOffsets = new int[offsets.length];
    for (int code = 0; code < size(); code++) {
      textOffsets[code + 1] = textOffsets[code] + getUtf8Length(code);
    }
    byte[] text = new byte[textOffsets[size()]];
    for (int code = 0; code < size(); code++) {
      form.unpackText(bytes, offsets[code], getStoredLength(code), text, textOffsets[code]);
    }
    form = TextForm.PLAIN;
    bytes = text;
    offsets = textOffsets;
  }
}
