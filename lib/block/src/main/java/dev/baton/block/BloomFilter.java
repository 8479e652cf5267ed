package dev.baton.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import java.util.function.IntFunction;

/**
 * A Bloom filter of 16 bits per entry, in which an entry's XXH3 sets five bits of one word. It is
 * stored as pages of equal size, so that a lookup reads and verifies only one. An ID in mixed case
 * is also added in lower case.
 */
final class BloomFilter {
  /** A smaller dictionary is searched as fast as a filter is read. */
  static final int MIN_ENTRY_COUNT = 256;

  private static final Hasher64 HASHER = Hashing.xxh3_64();
  private static final int ENTRIES_PER_WORD = 4;
  private static final int MAX_ENTRIES_PER_PAGE = 1024;
  private static final byte[] TRACE_ID_NAME = "trace.trace_id".getBytes(UTF_8);

  /**
   * The first word of a filter of plain text that has the lower-case forms. Earlier releases' do
   * not.
   */
  private static final long FOLDED_MARKER = -1;

  private BloomFilter() {}

  /** Returns whether large dictionaries of the field with this UTF-8 name get a filter. */
  static boolean isFilteredField(byte[] name, int offset, int length) {
    return length == TRACE_ID_NAME.length && Bytes.isEqual(name, offset, TRACE_ID_NAME, 0, length);
  }

  static int countPages(int entryCount) {
    return Math.ceilDiv(entryCount, MAX_ENTRIES_PER_PAGE);
  }

  /** Writes all pages to the empty {@code output}; {@code entries} must have no frames. */
  static void writeFilter(DictionaryEntries entries, ByteWriter output) {
    IntegerList lengths = entries.lengths;
    int wordCount = countPages(lengths.size) * countPageWords(lengths.size);
    byte[] filter = output.reserveBytes(wordCount * Long.BYTES);
    output.setSize(wordCount * Long.BYTES);
    Arrays.fill(filter, 0, output.size(), (byte) 0);
    if (entries.form == TextForm.PLAIN) {
      Bytes.setLong(filter, 0, FOLDED_MARKER);
    }
    int offset = 0;
    for (int run = 0, index = 0; index < lengths.size; run++) {
      int length = (int) lengths.values[run];
      for (int end = index + lengths.getRunLength(run); index < end; index++, offset += length) {
        addHash(HASHER.hashBytesToLong(entries.bytes, offset, length), filter, wordCount);
        if (isMixedCaseId(entries.bytes, offset, length)) {
          String id = new String(entries.bytes, offset, length, UTF_8).toLowerCase(Locale.ROOT);
          addHash(HASHER.hashBytesToLong(id.getBytes(UTF_8)), filter, wordCount);
        }
      }
    }
  }

  private static void addHash(long hash, byte[] filter, int wordCount) {
    int wordOffset = selectWord(hash, wordCount) * Long.BYTES;
    Bytes.setLong(filter, wordOffset, Bytes.getLong(filter, wordOffset) | selectBits(hash));
  }

  private static boolean isMixedCaseId(byte[] text, int offset, int length) {
    boolean hasLowerCase = false;
    boolean hasUpperCase = false;
    for (int index = offset; index < offset + length; index++) {
      if (!HexFormat.isHexDigit(text[index]) && "-xX".indexOf(text[index]) < 0) {
        return false;
      }
      hasLowerCase |= Character.isLowerCase(text[index]);
      hasUpperCase |= Character.isUpperCase(text[index]);
    }
    return hasLowerCase && hasUpperCase;
  }

  static boolean hasFoldedEntries(ByteReader firstPage) {
    return firstPage.readLong() == FOLDED_MARKER;
  }

  static boolean mightContain(int entryCount, IntFunction<ByteReader> readPage, byte[] entry) {
    long hash = HASHER.hashBytesToLong(entry);
    int pageWordCount = countPageWords(entryCount);
    int word = selectWord(hash, countPages(entryCount) * pageWordCount);
    ByteReader page = readPage.apply(word / pageWordCount);
    page.skipBytes(word % pageWordCount * Long.BYTES);
    return (~page.readLong() & selectBits(hash)) == 0;
  }

  private static int countPageWords(int entryCount) {
    return Math.ceilDiv(entryCount, countPages(entryCount) * ENTRIES_PER_WORD);
  }

  private static int selectWord(long hash, int wordCount) {
    return (int) (((hash >>> 32) * wordCount) >>> 32);
  }

  private static long selectBits(long hash) {
    return (1L << hash)
        | (1L << (hash >>> 6))
        | (1L << (hash >>> 12))
        | (1L << (hash >>> 18))
        | (1L << (hash >>> 24));
  }
}
