package dev.baton.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.Json;
import dev.baton.common.StoredFormat;
import dev.baton.controller.restore.RecentBatchIds;
import dev.baton.log.Checkpoint;
import dev.baton.log.Position;
import dev.baton.log.format.IdRun;
import dev.baton.logclient.protocol.AbandonMethods;
import dev.baton.metadata.InMemoryMetadataStore;
import dev.baton.metadata.registry.ClusterSettings;
import dev.baton.metadata.registry.PartitionProgress;
import dev.baton.metadata.registry.Role;
import dev.baton.node.NodeContext;
import dev.baton.node.TestNodes;
import dev.baton.replica.file.FileInfo;
import dev.baton.replica.file.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BatchIdFilesTest {
  /** More than one reply holds. */
  private static final int BATCH_COUNT = 50_000;

  @Test
  void servesOnlyTheSavedIdsWhoseEventsTheReplicaHas(@TempDir Path directory) throws IOException {
    assertThat(fetchEndSequences(directory, true))
        .isEqualTo(LongStream.rangeClosed(11, 40_000).toArray());
  }

  @Test
  void killedNodeServesTheIdsOfItsFlushedBatches(@TempDir Path directory) throws IOException {
    assertThat(fetchEndSequences(directory, false))
        .as("the IDs of the flushed batches")
        .isEqualTo(LongStream.rangeClosed(11, 40_000).toArray());
  }

  @Test
  void flushedIdsExpireByTheReadingTimeOfAllProcesses(@TempDir Path directory) {
    for (long sequence = 1; sequence <= 4; sequence++) {
      IdRun run = new IdRun(0, 0, new long[2], new long[] {sequence});
      new FlushedBatchIds(directory).saveRuns(0, List.of(run), 6 * 60_000).join();
    }

    assertThat(new FlushedBatchIds(directory).streamFiles(new AbandonMethods.IdRequest(0, 0)))
        .map(runs -> runs.getFirst().getEndSequence(0))
        .containsExactly(2L, 3L, 4L);
  }

  /**
   * Returns what a node serves whose files hold sequences 10 to 39,999, with one event per batch.
   */
  private static long[] fetchEndSequences(Path directory, boolean stopsGracefully)
      throws IOException {
    try (TestNodes nodes = new TestNodes(new InMemoryMetadataStore(), directory)) {
      NodeContext node = nodes.startNode("query-1", Role.QUERY, "a");
      IdRun run =
          new IdRun(
              0,
              0,
              LongStream.range(0, 2 * BATCH_COUNT).toArray(),
              LongStream.rangeClosed(1, BATCH_COUNT).toArray());
      node.rpc()
          .addMethod(
              AbandonMethods.READ_IDS,
              request ->
                  CompletableFuture.completedFuture(
                      request.fromSequence() == 0 ? List.of(run) : List.of()));
      if (stopsGracefully) {
        BatchIdFiles.saveOwnIds(node, new ClusterSettings("test", 1, 1, "blue"));
      } else {
        new FlushedBatchIds(node.dataDirectory()).saveRuns(0, List.of(run), 0).join();
      }
      FileInfo file = new FileInfo(1, 100, 0, new FileInfo.Content(10, 40_000, 0, 1));
      PartitionProgress progress =
          new PartitionProgress(new Checkpoint(new Position(1, 1), 40_000, 0), List.of());
      Manifest manifest =
          new Manifest("test", 0, progress, 1, List.of(file), 0, Map.of(), List.of(), List.of());
      Files.write(
          Files.createDirectories(node.dataDirectory().resolve("replicas/0")).resolve("manifest"),
          new StoredFormat("BMAN", 2).wrapPayload(Json.toBytes(manifest)));
      BatchIdFiles.serveIds(node);
      RecentBatchIds ids = new RecentBatchIds();

      ids.fetchFrom(
          node.cluster().rpc(), new HashSet<>(Set.of(node.self())), RecentBatchIds.READ_SAVED, 0);

      return ids.streamRuns(0)
          .flatMapToLong(served -> Arrays.stream(served.endSequences()))
          .toArray();
    }
  }
}
