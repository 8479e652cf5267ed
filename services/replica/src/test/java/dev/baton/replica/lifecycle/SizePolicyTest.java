package dev.baton.replica.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.replica.ReplicaSettings;
import dev.baton.replica.file.HistoryStarts;
import dev.baton.replica.file.StoredRun;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each partition has one environment, whose runs have one byte and arrive one per millisecond. */
class SizePolicyTest {
  private static final ReplicaSettings LIMITED = new ReplicaSettings(0, 1_000);
  private static final long END_MS = 10_000;

  private final List<HistorySizes.Partition> partitions = new ArrayList<>();

  @Test
  void partitionFarAboveTheLimitTakesNothingFromReducedPartitionsOfItsEnvironment() {
    addPartition(1, 5_000);
    addPartition(1, 900);
    addPartition(1, 900);

    assertThat(applyPolicy(6)).containsExactly(900L, 900L, 900L);
  }

  @Test
  void wideEnvironmentKeepsTheSpaceThatOnePartitionCannotUse() {
    addPartition(1, 5_000);
    addPartition(2, 900);
    addPartition(2, 900);

    assertThat(applyPolicy(6)).containsExactly(900L, 900L, 900L);
  }

  @Test
  void partitionFarAboveTheLimitTakesNothingFromSmallerEnvironments() {
    addPartition(1, 5_000);
    for (int id = 2; id < 12; id++) {
      addPartition(id, 110);
    }

    List<Long> sizes = applyPolicy(3);
    assertThat(sizes.getFirst()).isEqualTo(250);
    assertThat(sizes.subList(1, sizes.size())).containsOnly(110L);
  }

  @Test
  void keepsPartitionsThatFitOnlyAnotherLayoutThanTheGreedyOne() {
    List<Long> sizes = List.of(275L, 275L, 220L, 220L, 165L, 165L, 165L);
    sizes.forEach(sizeBytes -> addPartition(partitions.size(), sizeBytes));

    assertThat(applyPolicy(3)).isEqualTo(sizes);
  }

  /** Each case fits the sum of the nodes. */
  @ParameterizedTest
  @CsvSource({"3, 950, 2, 645", "100, 190, 190, 150"})
  void reducesManyPartitionsThatFitNoLayout(
      int nodeCount, long firstBytes, long otherBytes, long expectedBytes) {
    addPartition(0, firstBytes);
    while (partitions.size() < 256) {
      addPartition(firstBytes == otherBytes ? 0 : 1, otherBytes);
    }

    assertThat(applyPolicy(nodeCount).getFirst()).isBetween(expectedBytes - 2, expectedBytes + 2);
  }

  @Test
  void packsTheLargestNumberOfPartitions() {
    SizePolicy policy = new SizePolicy(LIMITED, Map.of("a", "a", "b", "b", "c", "c"));

    assertThat(policy.computeFullestBytes(Collections.nCopies(4096, 1L))).isBetween(2_728L, 2_731L);
  }

  private void addPartition(int environmentId, long sizeBytes) {
    partitions.add(createPartition(environmentId, END_MS - sizeBytes));
  }

  private static HistorySizes.Partition createPartition(int environmentId, long startSequence) {
    return new HistorySizes.Partition(
        HistoryStarts.NONE,
        0,
        Map.of(environmentId, END_MS - startSequence),
        Map.of(
            environmentId,
            LongStream.range(startSequence, END_MS)
                .mapToObj(sequence -> new StoredRun(sequence, sequence + 1, 1))
                .toList()));
  }

  /** Applies decisions until none is left, and returns the partitions' sizes. */
  private List<Long> applyPolicy(int nodeCount) {
    Map<String, String> zones = new TreeMap<>();
    for (int node = 0; node < nodeCount; node++) {
      zones.put("node-" + node, "zone-" + node % 3);
    }
    Map<Integer, HistoryStarts> starts;
    do {
      Map<Integer, HistorySizes.Partition> measured = new TreeMap<>();
      partitions.forEach(partition -> measured.put(measured.size(), partition));
      starts =
          new SizePolicy(LIMITED, zones)
              .planReductions(new HistorySizes(measured), List.of())
              .starts();
      starts.forEach((partition, raised) ->
          raised
              .environmentStarts()
              .forEach((id, start) -> partitions.set(partition, createPartition(id, start))));
    } while (!starts.isEmpty());
    return partitions.stream().map(HistorySizes.Partition::sumBytes).toList();
  }
}
