package dev.baton.logclient.protocol;

import dev.baton.transport.rpc.RpcMethod;
import java.util.List;

/**
 * A controller's request that an ingest node briefly load {@code logCluster} as its writers of
 * {@code partitions} would.
 */
public record CapacityTrial(String logCluster, List<Integer> partitions) {
  public static final RpcMethod<CapacityTrial, Result> METHOD =
      RpcMethod.ofJson("writer.capacity-trial", CapacityTrial.class, Result.class);

  /** The rate of the node's writers, and the part of it that the cluster confirmed in time. */
  public record Result(long offeredBytesPerSecond, long confirmedBytesPerSecond) {}
}
