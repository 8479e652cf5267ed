package dev.baton.block;

import java.util.Arrays;

/**
 * Collects the distinct strings of one column. The first string selects the {@link TextForm}; the
 * first that lacks that form converts all entries to plain text, and keeps their codes.
 */
final class DictionaryBuilder {
  private final byte[] packed = new byte[TextForm.MAX_PACKED_BYTES];
  private final SliceTable entries = new SliceTable();
  private TextForm form = TextForm.PLAIN;

  SliceTable entries() {
    return entries;
  }

  TextForm form() {
    return form;
  }

  /** Returns the code of UTF-8 text. */
  int internText(byte[] text, int offset, int length) {
    if (entries.size() == 0) {
      form = TextForm.guessForm(text, offset, length);
    }
    if (form != TextForm.PLAIN) {
      int packedLength = form.packText(text, offset, length, packed);
      if (packedLength >= 0) {
        return entries.internBytes(packed, 0, packedLength);
      }
      convertToPlain();
    }
    return entries.internText(text, offset, length);
  }

  /** Returns the code of the text that spells {@code bytes} in hexadecimal. */
  int internHex(byte[] bytes, int offset, int length) {
    if ((form == TextForm.HEX || entries.size() == 0) && TextForm.isPackableLength(length)) {
      form = TextForm.HEX;
      return entries.internBytes(bytes, offset, length);
    }
    byte[] text = TextForm.HEX.unpackText(bytes, offset, length);
    return internText(text, 0, text.length);
  }

  private void convertToPlain() {
    if (form != TextForm.PLAIN && entries.size() > 0) {
      StringDictionary converted =
          new StringDictionary(
              form, entries.bytes(), Arrays.copyOf(entries.offsets(), entries.size() + 1));
      converted.unpackEntries();
      entries.clear();
      converted.copyEntries(entries);
    }
    form = TextForm.PLAIN;
  }
}
