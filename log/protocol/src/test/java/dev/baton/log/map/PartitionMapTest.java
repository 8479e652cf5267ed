package dev.baton.log.map;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.log.BatchId;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PartitionMapTest {
  /** A resend during an upgrade must reach the partition that release 0.1.0 chose. */
  @Test
  void initialMapDividesTheSumOfAnIdsWordsEvenly() {
    PartitionMap map = PartitionMap.createInitial(List.of(3, 5, 8));
    assertThat(
            Stream.of(
                    new BatchId(0x5555555555555555L, 0),
                    new BatchId(0x5555555555555555L, 1),
                    new BatchId(-1, 0),
                    new BatchId(-1, 1))
                .map(map::selectOwner))
        .containsExactly(3, 5, 8, 3);
  }

  @Test
  void everyOtherFormerOwnerIsAskedOnce() {
    PartitionMap map =
        PartitionMap.createInitial(List.of(3))
            .moveTo(List.of(3, 5), 0)
            .moveTo(List.of(3, 5, 8), 0)
            .moveTo(List.of(5), 0);
    assertThat(map.version()).isEqualTo(3);
    assertThat(map.listFormerOwners(new BatchId(-1, 0))).containsExactly(3, 8);
    assertThat(map.listFormerOwners(new BatchId(0, 0))).containsExactly(3);
  }
}
