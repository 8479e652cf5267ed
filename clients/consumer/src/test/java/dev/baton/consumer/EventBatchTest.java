package dev.baton.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.block.BlockBuilder;
import dev.baton.log.Batch;
import dev.baton.log.BatchId;
import dev.baton.log.LoggedBatch;
import dev.baton.log.Position;
import java.math.BigInteger;
import org.junit.jupiter.api.Test;

class EventBatchTest {
  @Test
  void decodesNamesAndNumbersThatExceedJacksonsDefaultLimits() {
    String name = "k".repeat(60_000);
    String digits = "9".repeat(2_000);
    BlockBuilder builder = new BlockBuilder();
    builder.setDataset("api".getBytes(UTF_8), 0, 3);
    builder.beginRow();
    builder.putJson(
        builder.resolveField(name.getBytes(UTF_8)), digits.getBytes(UTF_8), 0, digits.length());
    builder.endRow();
    LoggedBatch logged =
        new LoggedBatch(
            new Position(1, 0), 0, 0, new Batch(new BatchId(0, 1), 1, 1, builder.build()));

    assertThat(new EventBatch("prod", 0, logged).streamEvents())
        .extracting(event -> event.data().required(name).bigIntegerValue())
        .containsExactly(new BigInteger(digits));
  }
}
