package dev.baton.verify.probe;

/**
 * A period of overlapping slow samples.
 *
 * @param startTime RFC 3339, to compare with the times of faults
 * @param longestMs the latency of the slowest sample
 */
public record Delay(
    ProbeListener.Measure measure,
    String startTime,
    long durationMs,
    long longestMs,
    int slowestPartition,
    int partitionCount) {
  @Override
  public String toString() {
    String label =
        switch (measure) {
          case ACK -> "ack stall";
          case FRESHNESS -> "query lag";
          case JOB_LAG -> "job lag";
        };
    return "%s %s of %d ms on partition %d (%d partitions slow within %d ms)"
        .formatted(startTime, label, longestMs, slowestPartition, partitionCount, durationMs);
  }
}
