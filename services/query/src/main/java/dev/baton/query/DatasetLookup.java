package dev.baton.query;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.common.Json;
import dev.baton.node.StorageMethods;
import dev.baton.query.coordination.Coordinator;
import dev.baton.query.protocol.ShardOperation;
import dev.baton.query.spec.Consistency;
import dev.baton.query.spec.Coverage;
import dev.baton.query.spec.EventScope;
import dev.baton.query.spec.TimeRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Tells a controller whether a dataset has events. Thread-safe and non-blocking. */
record DatasetLookup(QueryRunner runner) {
  CompletableFuture<Boolean> findEvents(StorageMethods.DatasetRequest request) {
    List<Coverage> minimums =
        request.endSequences().entrySet().stream()
            .map(end -> new Coverage(end.getKey(), 0, 0, end.getValue(), 0))
            .toList();
    Coordinator.Query query =
        new Coordinator.Query(
            request.environmentId(),
            null,
            List.copyOf(request.endSequences().keySet()),
            new Consistency(minimums, true, null),
            new ShardOperation.Search(
                EventScope.matchingAll(request.dataset(), TimeRange.ALL), 0, false));
    return CompletableFuture.supplyAsync(
            () -> runner.runInternalQuery(query, StorageMethods.DATASET_TIMEOUT_MS),
            Thread::startVirtualThread)
        .thenApply(answer -> Json.parse(answer, JsonNode.class).required("truncated").asBoolean());
  }
}
