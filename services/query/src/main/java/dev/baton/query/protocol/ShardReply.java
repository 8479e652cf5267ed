package dev.baton.query.protocol;

import dev.baton.common.Json;
import dev.baton.query.spec.Coverage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * One node's answer. Each requested partition is in either {@code coverage} or {@code refusals}.
 *
 * @param refusals the reason for each partition that the node cannot serve
 * @param partials one partial result for each scan thread; only together do they match {@code
 *     coverage}
 */
public record ShardReply(
    List<Coverage> coverage, Map<Integer, String> refusals, List<byte[]> partials) {
  private static final int COVERAGE_BYTES = 2 * Integer.BYTES + 3 * Long.BYTES;

  private record Refusals(Map<Integer, String> reasons) {}

  public long countPartialBytes() {
    long byteCount = 0;
    for (byte[] partial : partials) {
      byteCount += partial.length;
    }
    return byteCount;
  }

  /**
   * Returns frames: the coverage, the refusals as JSON unless there are none, and the partial
   * results.
   */
  byte[] toBytes() {
    ByteBuffer prefixes = ByteBuffer.allocate(coverage.size() * COVERAGE_BYTES);
    for (Coverage prefix : coverage) {
      prefixes
          .putInt(prefix.partition())
          .putInt(prefix.epoch())
          .putLong(prefix.offset())
          .putLong(prefix.sequence())
          .putLong(prefix.stalenessMs());
    }
    List<byte[]> frames = new ArrayList<>();
    frames.add(prefixes.array());
    frames.add(refusals.isEmpty() ? new byte[0] : Json.toBytes(new Refusals(refusals)));
    frames.addAll(partials);
    return Frames.joinFrames(frames);
  }

  static ShardReply parse(byte[] bytes) {
    List<byte[]> frames = Frames.splitFrames(bytes);
    List<Coverage> coverage = new ArrayList<>();
    for (ByteBuffer input = ByteBuffer.wrap(frames.getFirst()); input.hasRemaining(); ) {
      coverage.add(
          new Coverage(
              input.getInt(), input.getInt(), input.getLong(), input.getLong(), input.getLong()));
    }
    return new ShardReply(
        coverage,
        frames.get(1).length == 0 ? Map.of() : Json.parse(frames.get(1), Refusals.class).reasons(),
        frames.subList(2, frames.size()));
  }
}
