package dev.baton.bench.workload;

import dev.baton.bench.event.Compression;
import dev.baton.bench.event.EventGenerator.BatchShape;
import dev.baton.bench.event.ServiceSchema;
import dev.baton.bench.event.Signal;
import dev.baton.bench.event.WireFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The customers of a workload: weights, schemas and rules. Equal for equal seeds, and immutable.
 */
public final class WorkloadModel {
  private static final double TRAFFIC_EXPONENT = 1.1;
  private static final int MAX_SERVICE_COUNT = 40;
  private static final int UNIFORM_FIELD_COUNT = 45;
  private static final BatchShape UNIFORM_SHAPE =
      new BatchShape(WireFormat.OTLP_HTTP, Signal.SPANS, 100, Compression.GZIP_DEFAULT);
  private static final double RESEND_SHARE = 0.005;

  /** No environment puts more than this share of the mean partition load on one partition. */
  private static final double MAX_SHARE_OF_PARTITION = 0.25;

  // Small batch sizes are log-normal; with the cap, this sigma gives the mean.
  private static final double SMALL_MEDIAN = 10;
  private static final double SMALL_MEAN = 30;
  private static final double SMALL_SIGMA = 1.53;
  private static final int SMALL_MAX = 512;
  private static final int MEDIUM_MIN = 100;
  private static final int MEDIUM_MAX = 1000;
  private static final int LARGE_SIZE = 8192;

  // Requests per event of each size class: its share of the events over its mean size.
  private static final double SMALL_WEIGHT = 0.25 / SMALL_MEAN;
  private static final double MEDIUM_WEIGHT = 0.70 / ((MEDIUM_MIN + MEDIUM_MAX) / 2.0);
  private static final double TOTAL_WEIGHT = SMALL_WEIGHT + MEDIUM_WEIGHT + 0.05 / LARGE_SIZE;

  private final Workload workload;
  private final long seed;
  private final ZipfDistribution traffic;
  private final List<List<ServiceSchema>> services;
  private final List<GeneratedRule> rules;

  /** Draws a new seed, which is exact as a JSON number. */
  public WorkloadModel(Workload workload) {
    this(workload, ThreadLocalRandom.current().nextLong(1L << 48));
  }

  public WorkloadModel(Workload workload, long seed) {
    this.seed = seed;
    this.workload = workload;
    traffic = new ZipfDistribution(workload.environmentCount(), TRAFFIC_EXPONENT);
    SplittableRandom random = new SplittableRandom(seed);
    services =
        IntStream.range(0, workload.environmentCount())
            .mapToObj(index -> createServices(index, random))
            .toList();
    // An environment's share of the rules grows with the square root of its traffic.
    ZipfDistribution owners =
        new ZipfDistribution(workload.environmentCount(), TRAFFIC_EXPONENT / 2);
    rules =
        IntStream.range(0, workload.sloCount() + workload.triggerCount())
            .mapToObj(
                index -> createRule(owners.drawIndex(random), index < workload.sloCount(), random))
            .toList();
  }

  public long getSeed() {
    return seed;
  }

  public Workload getWorkload() {
    return workload;
  }

  public List<ServiceSchema> getServices(int environmentIndex) {
    return services.get(environmentIndex);
  }

  public List<GeneratedRule> getRules() {
    return rules;
  }

  public double getTrafficShare(int environmentIndex) {
    return traffic.getShare(environmentIndex);
  }

  public int computePartitionCount(int environmentIndex, int clusterPartitionCount) {
    return (int)
        Math.min(
            clusterPartitionCount,
            Math.ceil(
                getTrafficShare(environmentIndex)
                    * clusterPartitionCount
                    / MAX_SHARE_OF_PARTITION));
  }

  public int drawEnvironment(RandomGenerator random) {
    return traffic.drawIndex(random);
  }

  public double getMeanBatchSize() {
    return workload.isMixed() ? 1 / TOTAL_WEIGHT : UNIFORM_SHAPE.eventCount();
  }

  public boolean drawResend(RandomGenerator random) {
    return workload.isMixed() && random.nextDouble() < RESEND_SHARE;
  }

  public BatchShape drawShape(RandomGenerator random) {
    if (!workload.isMixed()) {
      return UNIFORM_SHAPE;
    }
    int formatPercentile = random.nextInt(100);
    WireFormat format =
        formatPercentile < 35
            ? WireFormat.OTLP_GRPC
            : formatPercentile < 70 ? WireFormat.OTLP_HTTP : WireFormat.EVENTS_JSON;
    Signal signal = random.nextInt(4) == 0 ? Signal.LOGS : Signal.SPANS;
    double sizeClass = random.nextDouble(TOTAL_WEIGHT);
    if (sizeClass < SMALL_WEIGHT) {
      return new BatchShape(
          format,
          signal,
          Math.clamp(
              Math.round(SMALL_MEDIAN * Math.exp(SMALL_SIGMA * random.nextGaussian())),
              1,
              SMALL_MAX),
          Compression.NONE);
    }
    return new BatchShape(
        format,
        signal,
        sizeClass < SMALL_WEIGHT + MEDIUM_WEIGHT
            ? random.nextInt(MEDIUM_MIN, MEDIUM_MAX + 1)
            : LARGE_SIZE,
        Compression.GZIP_FASTEST);
  }

  private List<ServiceSchema> createServices(int environmentIndex, RandomGenerator random) {
    int serviceCount =
        (int)
            Math.min(
                MAX_SERVICE_COUNT, Math.ceil(150 * Math.sqrt(getTrafficShare(environmentIndex))));
    // From 40 to 60 fields, with a mean of 45.
    int fieldCount =
        workload.isMixed()
            ? ServiceSchema.BASE_FIELD_COUNT + (int) (21 * StrictMath.pow(random.nextDouble(), 3))
            : UNIFORM_FIELD_COUNT;
    return ServiceSchema.createServices(serviceCount, fieldCount, random.nextLong());
  }

  private GeneratedRule createRule(int environmentIndex, boolean isSlo, RandomGenerator random) {
    return workload.isMixed()
        ? GeneratedRule.drawRule(
            environmentIndex, getServices(environmentIndex).size(), isSlo, random)
        : GeneratedRule.coverEnvironment(environmentIndex, isSlo);
  }
}
