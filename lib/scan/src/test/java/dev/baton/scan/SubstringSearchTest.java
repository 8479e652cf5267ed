package dev.baton.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

final class SubstringSearchTest {
  private final RandomGenerator random = new SplittableRandom(1);

  @Test
  void findsTheSameOffsetAsIndexOf() {
    for (int trial = 0; trial < 20_000; trial++) {
      String text = drawText(random.nextInt(80));
      String pattern = drawText(1 + random.nextInt(5));
      int end = random.nextInt(text.length() + 1);
      int start = random.nextInt(end + 1);

      assertThat(
              SubstringSearch.findPattern(
                  text.getBytes(StandardCharsets.ISO_8859_1),
                  start,
                  end,
                  pattern.getBytes(StandardCharsets.ISO_8859_1)))
          .isEqualTo(text.indexOf(pattern, start, end));
    }
  }

  private String drawText(int length) {
    int[] alphabet = {0x00, 0x01, 0x80, 0xFF};
    return new String(
        random.ints(length, 0, alphabet.length).map(i -> alphabet[i]).toArray(), 0, length);
  }
}
