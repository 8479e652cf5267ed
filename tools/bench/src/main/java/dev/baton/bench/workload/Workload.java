package dev.baton.bench.workload;

import dev.baton.common.InvalidInputException;
import java.util.stream.Stream;

/**
 * The parameters of a workload, apart from its rate.
 *
 * @param isMixed whether batch sizes, formats, signals and schemas vary and some batches are
 *     resent; otherwise every batch is 100 spans in gzipped OTLP/HTTP protobuf
 */
public record Workload(
    String name,
    int partitionCount,
    int environmentCount,
    boolean isMixed,
    int queriesPerSecond,
    int triggerCount,
    int sloCount) {
  public static final Workload FLEET = new Workload("fleet", 256, 30_000, true, 40, 20_000, 5_000);
  public static final Workload UNIFORM = new Workload("uniform", 8, 1, false, 0, 1, 1);

  /** The shape of {@link #FLEET} at a size that starts in seconds. */
  public static final Workload DEMO = new Workload("demo", 16, 100, true, 5, 40, 10);

  public static Workload parseName(String name) {
    return Stream.of(FLEET, UNIFORM, DEMO)
        .filter(workload -> workload.name.equalsIgnoreCase(name.strip()))
        .findFirst()
        .orElseThrow(() ->
            new InvalidInputException(
                "--workload \"" + name + "\" must be fleet, uniform or demo"));
  }
}
