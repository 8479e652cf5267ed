package dev.baton.scan.aggregate;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Counts distinct 64-bit hashes: exactly up to {@link #MAX_EXACT_COUNT}, and above that with a
 * relative standard error of 0.6%. The result does not depend on the order of additions and merges.
 */
final class DistinctCounter {
  private static final int MAX_EXACT_COUNT = 2048;
  private static final int PRECISION = 14;

  private LongIndex hashes = new LongIndex();
  private @Nullable UltraLogLog sketch;

  void addHash(long hash) {
    if (sketch != null) {
      sketch.add(hash);
    } else if (hashes.addKey(hash) == MAX_EXACT_COUNT) {
      convertToSketch();
    }
  }

  long getCount() {
    return sketch == null ? hashes.size() : Math.round(sketch.getDistinctCountEstimate());
  }

  long estimateBytes() {
    return 24 + hashes.estimateBytes() + (sketch == null ? 0 : 1 << PRECISION);
  }

  void writeState(CodedOutputStream output) throws IOException {
    output.writeSInt64NoTag(sketch == null ? hashes.size() : -1);
    for (int id = 0; id < hashes.size(); id++) {
      output.writeFixed64NoTag(hashes.getKey(id));
    }
    if (sketch != null) {
      output.writeByteArrayNoTag(sketch.getState());
    }
  }

  void mergeState(CodedInputStream input) throws IOException {
    long hashCount = input.readSInt64();
    for (long index = 0; index < hashCount; index++) {
      addHash(input.readFixed64());
    }
    if (hashCount < 0) {
      convertToSketch().add(UltraLogLog.wrap(input.readByteArray()));
    }
  }

  private UltraLogLog convertToSketch() {
    if (sketch == null) {
      sketch = UltraLogLog.create(PRECISION);
      for (int id = 0; id < hashes.size(); id++) {
        sketch.add(hashes.getKey(id));
      }
      hashes = new LongIndex();
    }
    return sketch;
  }
}
