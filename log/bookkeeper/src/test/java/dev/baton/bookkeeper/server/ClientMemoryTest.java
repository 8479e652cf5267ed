package dev.baton.bookkeeper.server;

import static dev.baton.common.Futures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.ClusterCredentials;
import dev.baton.log.segment.HealthCheck;
import dev.baton.log.segment.SegmentId;
import dev.baton.log.segment.SegmentRecord;
import dev.baton.log.segment.SegmentStore;
import dev.baton.log.segment.TestSegments;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetric;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Isolated, because it measures the memory of the whole JVM. */
@Isolated
class ClientMemoryTest extends BookieFaultFixture {
  private final ByteBufAllocatorMetric buffers =
      ((ByteBufAllocatorMetricProvider) ByteBufAllocator.DEFAULT).metric();

  @Test
  void readsReleaseTheirBuffers() {
    long end = TestSegments.getEnd(TestSegments.appendRecords(appender, 64, 128 << 10));
    long initialBytes = buffers.usedDirectMemory();
    for (int round = 0; round < 50; round++) {
      TestSegments.readRecords(otherStore, id, 0, end);
    }
    assertThat(buffers.usedDirectMemory() - initialBytes).isLessThan(160 << 20);
  }

  @Test
  void aFrozenBookieBlocksNothingAndItsBacklogIsBounded() throws IOException {
    appendRecords(10);
    bookies.freezeBookie(0);
    SegmentStore sameZoneStore =
        bookies.openStore("zone-0", new ClusterCredentials("secret", null));
    long initialBytes = buffers.usedDirectMemory();
    for (int round = 0; round < 80; round++) {
      TestSegments.appendRecords(appender, 16, 256 << 10);
      assertThat(buffers.usedDirectMemory() - initialBytes).isLessThan(160 << 20);
    }
    // The order in which recovery asks the bookies depends on the offset modulo 3.
    for (int recordCount = 1; recordCount <= 3; recordCount++) {
      SegmentId shortId = TestSegments.createId();
      List<SegmentRecord> appended =
          TestSegments.appendRecords(
              awaitResult(otherStore.createSegment(shortId)), recordCount, 100);
      assertThat(awaitResult(sameZoneStore.fenceSegment(shortId))).isEqualTo(recordCount);
      TestSegments.assertReadable(sameZoneStore, shortId, appended);
    }
    assertThat(awaitResult(otherStore.checkHealth()))
        .filteredOn(check -> check.name().equals("reachability"))
        .singleElement()
        .matches(check ->
            check.outcome() == HealthCheck.Outcome.WARNING && check.detail().contains("blue-0"));
  }
}
