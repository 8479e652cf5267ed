package dev.baton.scan.aggregate;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.baton.scan.MemoryMeter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Counts distinct 64-bit hashes: exactly up to {@link #MAX_EXACT_COUNT}, and above that with a
 * relative standard error of 0.6%. The result does not depend on the order of additions and merges.
 */
final class DistinctCounter implements SampleLists.SampleConsumer {
  static final int EMPTY_BYTES = 24 + LongIndex.EMPTY_BYTES;
  private static final int MAX_EXACT_COUNT = 2048;
  private static final int PRECISION = 14;

  private final MemoryMeter memory;
  private LongIndex hashes;
  private @Nullable UltraLogLog sketch;

  DistinctCounter(MemoryMeter memory) {
    this.memory = memory;
    this.hashes = new LongIndex(memory);
  }

  @Override
  public void acceptSample(long hash, long weight) {
    if (sketch != null) {
      sketch.add(hash);
    } else if (hashes.addKey(hash) == MAX_EXACT_COUNT) {
      convertToSketch();
    }
  }

  long getCount() {
    return sketch == null ? hashes.size() : Math.round(sketch.getDistinctCountEstimate());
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

  /** Adds the rest of a state that begins with -1. */
  void mergeSketch(CodedInputStream input) throws IOException {
    convertToSketch().add(UltraLogLog.wrap(input.readByteArray()));
  }

  private UltraLogLog convertToSketch() {
    if (sketch == null) {
      memory.addBytes(1 << PRECISION);
      sketch = UltraLogLog.create(PRECISION);
      for (int id = 0; id < hashes.size(); id++) {
        sketch.add(hashes.getKey(id));
      }
      hashes.releaseMemory();
      hashes = new LongIndex(memory);
    }
    return sketch;
  }
}
