package dev.baton.block;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StandardNamesTest {
  private static final int NAME_COUNT = 985;

  /** Another list would rename the fields of stored blocks. */
  @Test
  void keepsTheListOfFormatVersion1() throws Exception {
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    for (int index = 0; index < NAME_COUNT; index++) {
      digest.update(StandardNames.getName(index));
      digest.update((byte) '\n');
    }

    assertThat(HexFormat.of().formatHex(digest.digest())).startsWith("c868d718742627a2");
    assertThatThrownBy(() -> StandardNames.getName(NAME_COUNT))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void storesStandardNamesAsIndexesAndSimilarOnesAsText() {
    BlockBuilder builder = TestBlocks.createBuilder();
    List<String> names =
        IntStream.range(0, NAME_COUNT)
            .mapToObj(index -> new String(StandardNames.getName(index), UTF_8))
            .flatMap(name -> Stream.of(name, name.toUpperCase(Locale.ROOT)))
            .toList();
    builder.beginRow();
    names.forEach(name -> TestBlocks.putValue(builder, name, name.hashCode()));
    builder.endRow();
    BlockMerger merger = new BlockMerger();
    merger.addBlock(Block.open(builder.build()));
    byte[] block = merger.build();

    assertThat(Block.open(block).listColumns())
        .extracting(Column::name)
        .containsExactlyInAnyOrderElementsOf(names);
    assertThat(names)
        .allMatch(name -> TestBlocks.getColumn(block, name).minLong() == name.hashCode());
    assertThat(new String(block, UTF_8)).contains("HTTP.ROUTE").doesNotContain("http.route");
  }
}
