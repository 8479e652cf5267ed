package dev.baton.block;

import java.util.List;

/**
 * Merges the string or JSON columns of one field. It deduplicates their dictionaries, unless a
 * sample shows that they hardly share entries, as with IDs and URLs. Those are concatenated, and
 * their zstd frames copied as they are. Reusable.
 */
final class StringMerger {
  private static final int MIN_SAMPLE_ENTRY_COUNT = 128;
  private static final int MAX_SAMPLE_ENTRY_COUNT = 1024;
  private static final int ENTRIES_PER_SAMPLED_ENTRY = 8;
  private static final double MIN_UNIQUE_FRACTION = 0.98;

  private final SliceTable distinctEntries = new SliceTable();
  private final IntegerListBuilder lengths = new IntegerListBuilder();
  private final ByteWriter bytes = new ByteWriter();
  private final ByteWriter frames = new ByteWriter();
  private int[] newCodes = new int[0];

  /** Writes the values of {@code sources}, with {@code codes} as scratch space. */
  void mergeColumns(List<Column> sources, IntegerListBuilder codes, BlockWriter writer) {
    Column first = sources.getFirst();
    int entryCount = 0;
    boolean hasOneForm = true;
    for (Column source : sources) {
      entryCount += source.dictionarySize();
      hasOneForm &= source.form() == first.form();
    }
    TextForm form = hasOneForm ? first.form() : TextForm.PLAIN;
    // Readers rely on distinct entries in system columns and in JSON columns.
    int sampleSize =
        hasOneForm && first.type() == ValueType.STRING && first.nameLength > 0
            ? Math.clamp(
                entryCount / ENTRIES_PER_SAMPLED_ENTRY,
                MIN_SAMPLE_ENTRY_COUNT,
                MAX_SAMPLE_ENTRY_COUNT)
            : Integer.MAX_VALUE;
    DictionaryEntries entries =
        tryDeduplicate(sources, form, sampleSize, codes)
            ? DictionaryEntries.ofTable(form, distinctEntries, new long[distinctEntries.size()])
            : concatenateEntries(sources, codes);
    writer.writeStrings(codes.build(), entries);
  }

  /** Returns false if a sample of at least {@code sampleSize} entries has hardly any duplicates. */
  private boolean tryDeduplicate(
      List<Column> sources, TextForm form, int sampleSize, IntegerListBuilder codes) {
    distinctEntries.clear();
    codes.clear();
    boolean isSampling = true;
    int entryCount = 0;
    int largestSize = 0;
    for (Column source : sources) {
      internEntries(source.readDictionary(), form);
      codes.appendMapped(source.openValues(), newCodes);
      entryCount += source.dictionarySize();
      largestSize = Math.max(largestSize, source.dictionarySize());
      // One batch has no duplicates, so it must not be most of the sample.
      if (isSampling && entryCount >= Math.max(sampleSize, largestSize + largestSize / 8)) {
        if (distinctEntries.size() >= entryCount * MIN_UNIQUE_FRACTION) {
          return false;
        }
        isSampling = false;
      }
    }
    return true;
  }

  /** Sets {@link #newCodes} to the code of each entry of {@code dictionary}. */
  private void internEntries(StringDictionary dictionary, TextForm form) {
    if (dictionary.form() != form) {
      dictionary.unpackEntries();
    }
    if (newCodes.length < dictionary.size()) {
      newCodes = new int[2 * dictionary.size()];
    }
    for (int code = 0; code < dictionary.size(); code++) {
      newCodes[code] = dictionary.internEntry(code, distinctEntries);
    }
  }

  private DictionaryEntries concatenateEntries(List<Column> sources, IntegerListBuilder codes) {
    lengths.clear();
    bytes.setSize(0);
    for (Column source : sources) {
      if (!source.hasCopyableFrames()) {
        lengths.appendShifted(source.openEntryLengths(), 0);
        source.readDictionary().copyBytes(bytes);
      }
    }
    codes.clear();
    frames.setSize(0);
    int nextUnframedCode = 0;
    int framedByteCount = 0;
    for (Column source : sources) {
      if (source.hasCopyableFrames()) {
        codes.appendShifted(source.openValues(), lengths.size());
        lengths.appendShifted(source.openEntryLengths(), 0);
        source.copyFrames(frames);
        framedByteCount += source.readEntryByteCount();
      } else {
        codes.appendShifted(source.openValues(), nextUnframedCode);
        nextUnframedCode += source.dictionarySize();
      }
    }
    DictionaryEntries entries =
        new DictionaryEntries(
            sources.getFirst().form(), lengths.build(), bytes.array(), bytes.size());
    entries.frames = framedByteCount == 0 ? null : frames;
    entries.framedByteCount = framedByteCount;
    return entries;
  }
}
