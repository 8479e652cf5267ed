package dev.baton.node;

import dev.baton.transport.rpc.RpcMethod;
import java.util.List;

/**
 * Asks a job node to make an environment's rules wait for all its {@code partitions}. The reply
 * comes once the jobs will count exactly whatever {@code addedPartitions} take from then on.
 */
public record Widening(int environmentId, List<Integer> partitions, List<Integer> addedPartitions) {
  public static final RpcMethod<Widening, Boolean> METHOD =
      RpcMethod.ofJson("jobs.widen", Widening.class, Boolean.class);

  /** After this time the node replies that it is unavailable. */
  public static final long TIMEOUT_MS = 10_000;
}
