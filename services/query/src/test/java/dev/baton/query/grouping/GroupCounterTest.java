package dev.baton.query.grouping;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.query.limits.MeteredOutput;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

final class GroupCounterTest {
  @Test
  void mergedCountersSelectTheSameGroupsAsAMap() {
    RandomGenerator random = new SplittableRandom(1);
    long[] hashes = random.longs(100_000).toArray();
    Map<Long, Long> weightsByKey = new HashMap<>();
    GroupCounter merged = new GroupCounter(_ -> {});
    for (int node = 0; node < 3; node++) {
      GroupCounter counter = new GroupCounter(_ -> {});
      for (int row = 0; row < 400_000; row++) {
        long hash = hashes[random.nextInt(hashes.length)];
        long weight = 1 + random.nextLong(1L << random.nextInt(19));
        counter.addWeight(hash, weight);
        weightsByKey.merge(GroupCounter.truncateHash(hash), weight, Long::sum);
      }
      merged.mergeEntries(
          ByteBuffer.wrap(MeteredOutput.collectBytes(_ -> {}, counter::writeEntries)));
    }
    while (merged.compactNextPartition()) {}
    assertThat(merged.selectHeaviest(50_000).hashes())
        .isEqualTo(
            weightsByKey.keySet().stream()
                .sorted(
                    Comparator.<Long>comparingLong(weightsByKey::get)
                        .thenComparingLong(key -> key)
                        .reversed())
                .limit(50_000)
                .sorted()
                .toList());
  }
}
