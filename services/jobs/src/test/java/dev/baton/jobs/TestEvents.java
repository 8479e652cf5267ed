package dev.baton.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.block.BlockBuilder;
import dev.baton.log.Batch;
import dev.baton.log.BatchId;
import java.util.List;
import java.util.random.RandomGenerator;

/** Builds batches whose events have the fields {@code status} and {@code duration_ms}. */
public final class TestEvents {
  /** One event. */
  public record Request(String dataset, int status, double durationMs, int sampleRate) {
    public static Request ofStatus(int status) {
      return new Request("api", status, 10, 1);
    }
  }

  private static final ThreadLocal<BlockBuilder> BUILDERS =
      ThreadLocal.withInitial(BlockBuilder::new);

  private TestEvents() {}

  /** Returns a batch whose events all have the time 1970-01-01. */
  public static Batch createBatch(
      RandomGenerator random, int environmentId, List<Request> requests) {
    BlockBuilder builder = BUILDERS.get();
    for (Request request : requests) {
      byte[] dataset = request.dataset().getBytes(UTF_8);
      builder.setDataset(dataset, 0, dataset.length);
      builder.beginRow();
      builder.setSampleRate(request.sampleRate());
      builder.putLong(builder.resolveField("status".getBytes(UTF_8)), request.status());
      builder.putDouble(builder.resolveField("duration_ms".getBytes(UTF_8)), request.durationMs());
      builder.endRow();
    }
    return new Batch(
        new BatchId(random.nextLong(), random.nextLong()),
        environmentId,
        requests.size(),
        builder.build());
  }
}
