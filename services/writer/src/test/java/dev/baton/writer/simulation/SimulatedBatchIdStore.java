package dev.baton.writer.simulation;

import dev.baton.log.format.IdRun;
import dev.baton.logclient.BatchIdStore;
import dev.baton.logclient.protocol.AbandonMethods;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The batch IDs on the disk of one query node. They never expire. */
final class SimulatedBatchIdStore implements BatchIdStore {
  private final Map<Integer, List<IdRun>> runsByPartition = new HashMap<>();
  private final Map<Integer, List<IdRun>> copiedRunsByPartition = new HashMap<>();

  @Override
  public CompletableFuture<Void> saveRuns(int partition, List<IdRun> runs, long elapsedMs) {
    runsByPartition.computeIfAbsent(partition, _ -> new ArrayList<>()).addAll(runs);
    return CompletableFuture.allOf();
  }

  @Override
  public CompletableFuture<List<IdRun>> readRuns(AbandonMethods.IdRequest request) {
    return CompletableFuture.completedFuture(
        runsByPartition.getOrDefault(request.partition(), List.of()).stream()
            .filter(run -> run.getEndSequence(run.idCount() - 1) > request.fromSequence())
            .toList());
  }

  @Override
  public CompletableFuture<Void> saveCopiedRuns(int partition, List<IdRun> runs, long elapsedMs) {
    copiedRunsByPartition.computeIfAbsent(partition, _ -> new ArrayList<>()).addAll(runs);
    return CompletableFuture.allOf();
  }

  @Override
  public CompletableFuture<List<IdRun>> readCopiedRuns(AbandonMethods.IdRequest request) {
    return CompletableFuture.completedFuture(
        IdRun.mergeBySequence(
            copiedRunsByPartition.getOrDefault(request.partition(), List.of()),
            request.fromSequence(),
            Long.MAX_VALUE,
            0));
  }
}
