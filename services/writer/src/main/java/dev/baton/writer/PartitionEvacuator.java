package dev.baton.writer;

import static java.util.Objects.requireNonNull;

import dev.baton.common.Backoff;
import dev.baton.log.write.Evacuation;
import dev.baton.log.write.OpenSegment;
import dev.baton.log.write.PartitionWriter;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one node's evacuations of one partition, one at a time. It keeps the node's writer, also a
 * stopped one, until a later epoch has begun, because only that writer knows the confirmed end.
 * Confined to the loop.
 */
final class PartitionEvacuator {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionEvacuator.class);
  private static final Backoff BACKOFF = new Backoff(50, 1_000);

  private final SupervisorContext host;
  private final int partition;
  private final Consumer<OpenSegment> successListener;
  private @Nullable PartitionWriter writer;
  private boolean isInProgress;
  private int failureCount;
  private long nextAttemptMs = Long.MIN_VALUE;

  PartitionEvacuator(SupervisorContext host, int partition, Consumer<OpenSegment> successListener) {
    this.host = host;
    this.partition = partition;
    this.successListener = successListener;
  }

  int partition() {
    return partition;
  }

  void setWriter(PartitionWriter newWriter) {
    writer = newWriter;
    failureCount = 0;
  }

  /** Forgets a writer whose epoch is below {@code epoch}. */
  void releaseWriterBelow(int epoch) {
    if (writer != null && writer.segment().id().epoch() < epoch) {
      writer = null;
    }
  }

  /** Returns the log cluster that this node could evacuate the partition from. */
  Optional<String> findLogCluster() {
    return writer == null ? Optional.empty() : Optional.of(writer.segment().logCluster());
  }

  long measureStallMs() {
    return requireNonNull(writer).measureStallMs();
  }

  boolean isInProgress() {
    return isInProgress;
  }

  boolean canStartAttempt() {
    return !isInProgress && host.loop().monotonicMs() >= nextAttemptMs;
  }

  void startAttempt(String destination, String reason) {
    PartitionWriter leaving = requireNonNull(writer);
    String source = leaving.segment().logCluster();
    isInProgress = true;
    host.loop()
        .onCompletion(
            Evacuation.evacuatePartition(host.writers(), leaving, destination, reason),
            segment -> {
              isInProgress = false;
              host.meters().counter("baton.writer.evacuations", "log_cluster", source).increment();
              successListener.accept(segment);
            },
            failure -> {
              isInProgress = false;
              if (failureCount++ == 0) {
                LOG.info(
                    "The evacuation of partition {} to {} failed: {}",
                    partition,
                    destination,
                    failure.toString());
              }
              nextAttemptMs =
                  host.loop().monotonicMs()
                      + BACKOFF.drawDelayMs(failureCount, host.writers().random());
            });
  }
}
