package dev.baton.verify.probe;

import dev.baton.client.ApiClient;
import dev.baton.client.ApiException;
import dev.baton.client.ClusterClient;
import dev.baton.common.UnavailableException;
import dev.baton.verify.history.TestEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** Changes the width of an environment that another probe checks. Thread-safe. */
public final class ResizeProbe {
  public static final Duration INTERVAL = Duration.ofSeconds(3);
  private static final List<Integer> PARTITION_COUNTS = List.of(4, 2, 3, 1);

  private final ApiClient controllers;
  private final int maxPartitionCount;
  private final AtomicInteger resizeCount = new AtomicInteger();

  public ResizeProbe(ClusterClient cluster) {
    controllers = cluster.connectAdmin().withTimeout(Duration.ofSeconds(20));
    maxPartitionCount = cluster.file().partitionCount();
  }

  public int getResizeCount() {
    return resizeCount.get();
  }

  public void resizeEnvironment(TestEnvironment environment) {
    int count = PARTITION_COUNTS.get(resizeCount.get() % PARTITION_COUNTS.size());
    try {
      controllers.post(
          "/admin/environments/" + environment.name() + "/partitions",
          Map.of("partition_count", Math.min(count, maxPartitionCount)));
      resizeCount.incrementAndGet();
    } catch (ApiException | UnavailableException _) {
      // A resize needs controllers, a job node and a finalized upgrade. No promise covers it.
    }
  }
}
