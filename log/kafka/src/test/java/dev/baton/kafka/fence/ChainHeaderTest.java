package dev.baton.kafka.fence;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.common.UnsupportedVersionException;
import dev.baton.log.segment.SegmentId;
import org.junit.jupiter.api.Test;

class ChainHeaderTest {
  @Test
  void aNewerVersionIsNotTreatedAsCorruption() {
    byte[] key = ChainHeader.ofClaim(new SegmentId(0, 1, 1)).encode();
    key[Integer.BYTES]++;
    assertThatThrownBy(() -> ChainHeader.decode(key))
        .isInstanceOf(UnsupportedVersionException.class);
  }
}
