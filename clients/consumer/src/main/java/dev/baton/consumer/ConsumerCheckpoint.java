package dev.baton.consumer;

import dev.baton.common.Json;
import dev.baton.common.StoredFormat;
import dev.baton.metadata.registry.PartitionProgress;
import java.util.Map;

/**
 * What a sink stores as opaque bytes.
 *
 * @param partitions empty until the consumer has registered
 */
record ConsumerCheckpoint(
    String clusterId, String name, Map<Integer, PartitionProgress> partitions) {
  private static final StoredFormat FORMAT = new StoredFormat("BCCP", 1);

  static ConsumerCheckpoint fromBytes(byte[] bytes) {
    return Json.parse(
        FORMAT.unwrapPayload(bytes, "the consumer's checkpoint"), ConsumerCheckpoint.class);
  }

  byte[] toBytes() {
    return FORMAT.wrapPayload(Json.toBytes(this));
  }
}
