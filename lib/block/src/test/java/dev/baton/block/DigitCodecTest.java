package dev.baton.block;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DigitCodecTest {
  private static final List<String> PREFIXES =
      List.of("", "u", "user-", "8-bytes_", "https://example.com/é/orders/");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void storesTwoDigitsInAByte() {
    List<String> ids =
        IntStream.range(0, 100)
            .mapToObj(_ -> "user" + random.nextInt(10_000_000, 100_000_000))
            .toList();

    assertThat(TestBlocks.buildColumn("id", ids).length).isLessThan(550);
  }

  @Test
  void keepsEntriesWithAndWithoutTheFormThroughMerges() {
    for (int trial = 0; trial < 300; trial++) {
      String field = trial % 2 == 0 ? "id" : "trace.trace_id";
      String prefix = PREFIXES.get(random.nextInt(PREFIXES.size()));
      BlockMerger merger = new BlockMerger();
      List<String> merged = new ArrayList<>();
      for (int batch = random.nextInt(5); batch >= 0; batch--) {
        List<String> values = drawValues(prefix, trial % 3 * 7);
        byte[] block = TestBlocks.buildColumn(field, values);
        assertThat(readValues(block, field)).isEqualTo(values);
        merged.addAll(values);
        merger.addBlock(Block.open(block));
      }
      assertThat(readValues(merger.build(), field)).isEqualTo(merged);
    }
  }

  /**
   * A third of the lists have one value with a shorter prefix, or a character next to the range.
   */
  private List<String> drawValues(String prefix, int minDigitCount) {
    List<String> values = new ArrayList<>();
    for (int i = random.nextInt(400); i >= 0; i--) {
      int[] digits = random.ints(random.nextInt(minDigitCount, 20), '+', ':' + 1).toArray();
      values.add(prefix + new String(digits, 0, digits.length));
    }
    if (random.nextInt(3) == 0) {
      List<String> others =
          List.of("", "v1", prefix + "1*2", prefix + ";", prefix + "\0", prefix + "é");
      values.set(random.nextInt(values.size()), others.get(random.nextInt(others.size())));
    }
    return values;
  }

  private static List<String> readValues(byte[] block, String field) {
    return TestBlocks.exportTrees(block).stream()
        .map(event -> event.get("data").get(field).asText())
        .toList();
  }
}
