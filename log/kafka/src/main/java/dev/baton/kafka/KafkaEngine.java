package dev.baton.kafka;

import dev.baton.common.Service;
import dev.baton.engine.LogEngine;
import dev.baton.engine.LogServerSettings;
import dev.baton.kafka.client.KafkaStore;
import dev.baton.kafka.server.EmbeddedBroker;
import dev.baton.log.segment.CloseSafeSegmentStore;
import dev.baton.log.segment.SegmentStore;
import dev.baton.metadata.Change;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.registry.LogCluster;
import dev.baton.node.ClusterAccess;
import dev.baton.node.NodeContext;
import java.util.List;

/** Log clusters on Apache Kafka: brokers that Baton runs, or a user's own. */
public final class KafkaEngine implements LogEngine {
  @Override
  public String name() {
    return "kafka";
  }

  @Override
  public SegmentStore openStore(LogCluster logCluster, ClusterAccess cluster) {
    return new CloseSafeSegmentStore(new KafkaStore(logCluster, cluster));
  }

  @Override
  public Service startServer(LogServerSettings settings, NodeContext node) {
    return EmbeddedBroker.start(settings, node);
  }

  @Override
  public List<Change> planReset(String logCluster, MetadataStore metadata) {
    return KafkaStore.planReset(logCluster, metadata);
  }
}
