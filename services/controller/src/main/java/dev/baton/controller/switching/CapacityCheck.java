package dev.baton.controller.switching;

import dev.baton.common.Endpoint;
import dev.baton.common.Feature;
import dev.baton.common.FeatureGate;
import dev.baton.controller.cluster.ClusterSnapshot;
import dev.baton.controller.cluster.NodeObservation;
import dev.baton.log.segment.HealthCheck;
import dev.baton.logclient.protocol.CapacityTrial;
import dev.baton.logclient.protocol.WriterMethods;
import dev.baton.metadata.registry.Role;
import dev.baton.transport.rpc.RpcClient;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Tests whether a log cluster can carry the present byte rate of some partitions. Thread-safe and
 * blocking.
 */
public record CapacityCheck(RpcClient rpc, FeatureGate features) {
  private static final String NAME = "capacity";
  private static final long TIMEOUT_MS = 5_000;
  private static final long LIVENESS_TIMEOUT_MS = 1_000;
  private static final double FAILURE_RATIO = 0.5;
  private static final double WARNING_RATIO = 0.95;

  HealthCheck runCheck(CapacityTrial trial, ClusterSnapshot snapshot) {
    if (!features.isEnabled(Feature.EVACUATION)) {
      return new HealthCheck(
          NAME,
          HealthCheck.Outcome.WARNING,
          "the present byte rate was not tried, and a failed target cannot be evacuated",
          "Run \"baton upgrade finalize\" first.");
    }
    List<CompletableFuture<Optional<CapacityTrial.Result>>> calls =
        snapshot.listNodes(Role.INGEST).stream()
            .filter(NodeObservation::isRunning)
            .map(node ->
                runTrial(node.info().rpcEndpoint(), trial)
                    .handle((result, _) -> Optional.ofNullable(result)))
            .toList();
    List<CapacityTrial.Result> results =
        calls.stream().flatMap(call -> call.join().stream()).toList();
    long offered = results.stream().mapToLong(CapacityTrial.Result::offeredBytesPerSecond).sum();
    long confirmed =
        results.stream().mapToLong(CapacityTrial.Result::confirmedBytesPerSecond).sum();
    String detail =
        "carried %.1f of the present %.1f MB/s, from %d of %d ingest nodes"
            .formatted(confirmed / 1e6, offered / 1e6, results.size(), calls.size());
    if (confirmed >= WARNING_RATIO * offered && results.size() == calls.size()) {
      return HealthCheck.passed(NAME, detail);
    }
    return new HealthCheck(
        NAME,
        confirmed < FAILURE_RATIO * offered
            ? HealthCheck.Outcome.FAILED
            : HealthCheck.Outcome.WARNING,
        detail,
        "Give the target more servers or faster disks, check its links to the ingest nodes, or move fewer partitions.");
  }

  /**
   * An empty poll comes first, so that a frozen node does not delay the switch for the whole
   * timeout.
   */
  private CompletableFuture<CapacityTrial.Result> runTrial(Endpoint node, CapacityTrial trial) {
    return rpc.call(node, WriterMethods.TAIL, List.of(), LIVENESS_TIMEOUT_MS)
        .thenCompose(_ -> rpc.call(node, CapacityTrial.METHOD, trial, TIMEOUT_MS));
  }
}
