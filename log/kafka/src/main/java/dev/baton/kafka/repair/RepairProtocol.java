package dev.baton.kafka.repair;

import dev.baton.transport.rpc.Codec;
import dev.baton.transport.rpc.RpcMethod;
import java.util.List;
import java.util.Map;

/** The internal calls that a broker's node serves, also while Kafka is not running in it. */
public final class RepairProtocol {
  record DescribeRequest(List<String> logs) {}

  /**
   * @param quorumEpoch the node's KRaft epoch, or 0 if KRaft is not running
   */
  record Description(Map<String, LogState> logs, int quorumEpoch, boolean leadsQuorum) {}

  record BatchRequest(String log, long offset, long endOffset) {}

  /** Verifies the named log of a running broker, and returns whether it is intact. */
  public static final RpcMethod<String, Boolean> VERIFY_LOG =
      RpcMethod.ofJson("kafka.verify", String.class, Boolean.class);

  /**
   * Returns the disk's latency in milliseconds. Fails unless the broker serves and has caught up.
   */
  public static final RpcMethod<String, Long> GET_DISK_LATENCY =
      RpcMethod.ofJson("kafka.disk-latency", String.class, Long.class);

  static final RpcMethod<DescribeRequest, Description> DESCRIBE_LOGS =
      RpcMethod.ofJson("kafka.describe", DescribeRequest.class, Description.class);

  static final RpcMethod<BatchRequest, byte[]> READ_BATCHES =
      new RpcMethod<>("kafka.batches", Codec.ofJson(BatchRequest.class), Codec.BYTES);

  /** Returns the metadata snapshot with the given file name. */
  static final RpcMethod<String, byte[]> READ_SNAPSHOT =
      new RpcMethod<>("kafka.snapshot", Codec.ofJson(String.class), Codec.BYTES);

  private RepairProtocol() {}
}
