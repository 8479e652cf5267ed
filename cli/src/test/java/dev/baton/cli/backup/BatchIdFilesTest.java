package dev.baton.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.block.BlockBuilder;
import dev.baton.common.FeatureGate;
import dev.baton.controller.restore.RecentBatchIds;
import dev.baton.log.Batch;
import dev.baton.log.BatchId;
import dev.baton.log.Checkpoint;
import dev.baton.log.LoggedBatch;
import dev.baton.log.Position;
import dev.baton.log.format.IdRun;
import dev.baton.logclient.protocol.AbandonMethods;
import dev.baton.metadata.InMemoryMetadataStore;
import dev.baton.metadata.registry.ClusterSettings;
import dev.baton.metadata.registry.Role;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.NodeContext;
import dev.baton.node.TestNodes;
import dev.baton.replica.ReplicaBackup;
import dev.baton.replica.file.LocalDisk;
import dev.baton.replica.file.LogBlock;
import dev.baton.replica.file.ShardFiles;
import dev.baton.replica.file.ShardRepair;
import dev.baton.replica.file.ShardStorage;
import dev.baton.replica.file.ShardWriter;
import dev.baton.replica.file.UnsyncedFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BatchIdFilesTest {
  private interface ReplicaWriter {
    void writeTo(Path dataDirectory) throws IOException;
  }

  private static final ClusterSettings SETTINGS = new ClusterSettings("test", 1, 1, "blue");

  /** More than one reply holds. */
  private static final int BATCH_COUNT = 50_000;

  @Test
  void servesOnlyTheSavedIdsWhoseEventsTheReplicaHas(@TempDir Path directory) throws IOException {
    assertThat(fetchEndSequences(directory, true, BatchIdFilesTest::writeReplica))
        .isEqualTo(LongStream.rangeClosed(11, 40_000).toArray());
  }

  @Test
  void killedNodeServesTheIdsOfItsFlushedBatches(@TempDir Path directory) throws IOException {
    assertThat(fetchEndSequences(directory, false, BatchIdFilesTest::writeReplica))
        .as("the IDs of the flushed batches")
        .isEqualTo(LongStream.rangeClosed(11, 40_000).toArray());
  }

  @Test
  void servesOnlyTheIdsOfTheIntactBlocksOfADamagedFile(@TempDir Path directory) throws IOException {
    assertThat(fetchEndSequences(directory, true, BatchIdFilesTest::writeDamagedReplica))
        .isEqualTo(LongStream.rangeClosed(21, 40_000).toArray());
  }

  @Test
  void emptyNodeServesTheIdsOfTheIntactBlocksOfADamagedBackup(@TempDir Path directory)
      throws IOException {
    Path backup = directory.resolve("backup");
    writeDamagedReplica(backup);

    long[] served =
        fetchEndSequences(
            directory,
            true,
            dataDirectory ->
                assertThatThrownBy(() ->
                        ReplicaBackup.restorePartition(
                            backup.resolve("replicas"), SETTINGS, 0, dataDirectory))
                    .hasMessageContaining("lacks sequences 10 to 39999"));

    assertThat(served).isEqualTo(LongStream.rangeClosed(21, 40_000).toArray());
  }

  @Test
  void restoreKeepsTheBlocksOfABackupsFileThatHasLostItsEnd(@TempDir Path directory)
      throws IOException {
    Path backup = directory.resolve("backup");
    writeReplica(backup);
    Path file = backup.resolve("replicas/0/1.data");
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 100));

    long[] served =
        fetchEndSequences(
            directory,
            true,
            dataDirectory ->
                ReplicaBackup.restorePartition(
                    backup.resolve("replicas"), SETTINGS, 0, dataDirectory));

    assertThat(served).isEqualTo(LongStream.rangeClosed(11, 40_000).toArray());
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

  /** The last two copies are attempts of one repair. */
  @Test
  void servesEachCopiedIdWithEventsOnceAfterARestart(@TempDir Path directory) throws IOException {
    FlushedBatchIds store = new FlushedBatchIds(directory);
    store.saveCopiedRuns(0, createRuns(100, 200), 0).join();
    store.saveCopiedRuns(0, createRuns(1, 150), 1_000).join();
    store.saveCopiedRuns(0, createRuns(190, BATCH_COUNT), 1_000).join();
    writeReplica(directory);

    List<Long> served = new ArrayList<>();
    List<IdRun> page;
    do {
      page =
          new FlushedBatchIds(directory)
              .readCopiedRuns(
                  new AbandonMethods.IdRequest(0, served.isEmpty() ? 0 : served.getLast()))
              .join();
      page.forEach(run -> Arrays.stream(run.endSequences()).forEach(served::add));
    } while (!page.isEmpty());

    assertThat(served).isEqualTo(LongStream.rangeClosed(11, 40_000).boxed().toList());
    assertThat(store.streamFiles(new AbandonMethods.IdRequest(0, 0))).hasSize(2);
    store.saveRuns(0, List.of(), 20 * 60_000).join();
    assertThat(store.streamFiles(new AbandonMethods.IdRequest(0, 0))).isEmpty();
  }

  private static List<IdRun> createRuns(int firstSequence, int lastSequence) {
    long[] sequences = LongStream.rangeClosed(firstSequence, lastSequence).toArray();
    return List.of(new IdRun(0, 0, new long[2 * sequences.length], sequences));
  }

  /** Returns what a node serves that has saved an ID for each sequence. */
  private static long[] fetchEndSequences(
      Path directory, boolean stopsGracefully, ReplicaWriter replicaWriter) throws IOException {
    InMemoryMetadataStore metadata = new InMemoryMetadataStore();
    metadata.updateEntry(Tables.SETTINGS, Tables.SINGLETON_KEY, _ -> SETTINGS).join();
    try (TestNodes nodes = new TestNodes(metadata, directory)) {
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
        BatchIdFiles.saveOwnIds(node, SETTINGS);
      } else {
        new FlushedBatchIds(node.dataDirectory()).saveRuns(0, List.of(run), 0).join();
      }
      replicaWriter.writeTo(node.dataDirectory());
      BatchIdFiles.serveIds(node);
      RecentBatchIds ids = new RecentBatchIds();

      ids.fetchFrom(
          node.cluster().rpc(), new HashSet<>(Set.of(node.self())), RecentBatchIds.READ_SAVED, 0);

      return ids.streamRuns(0)
          .flatMapToLong(served -> Arrays.stream(served.endSequences()))
          .toArray();
    }
  }

  /** Stores sequences 10 to 19 and 20 to 39,999 as two blocks of one file. */
  private static void writeReplica(Path dataDirectory) throws IOException {
    ShardFiles shard =
        new ShardFiles(
            new ShardStorage(LocalDisk.ofNode(dataDirectory), "test", FeatureGate.ALL_ENABLED), 0);
    shard.loadFiles();
    new ShardRepair(shard).skipTo(Checkpoint.START);
    new ShardWriter(shard)
        .appendFiles(
            UnsyncedFiles.writeBlocks(
                shard, List.of(createBlock(1, 10, 10), createBlock(2, 20, 39_980)), null, 0),
            new Checkpoint(new Position(1, 1), 40_000, 0),
            List.of());
    shard.closeFiles();
  }

  private static void writeDamagedReplica(Path dataDirectory) throws IOException {
    writeReplica(dataDirectory);
    Path file = dataDirectory.resolve("replicas/0/1.data");
    byte[] bytes = Files.readAllBytes(file);
    bytes[0] ^= 1;
    Files.write(file, bytes);
  }

  private static LogBlock createBlock(int environmentId, long firstSequence, int eventCount) {
    BlockBuilder builder = new BlockBuilder();
    builder.setDataset(new byte[] {'d'}, 0, 1);
    for (int row = 0; row < eventCount; row++) {
      builder.beginRow();
      builder.endRow();
    }
    Batch batch =
        new Batch(new BatchId(0, firstSequence), environmentId, eventCount, builder.build());
    return new LogBlock(new LoggedBatch(new Position(1, 0), firstSequence, 0, batch));
  }
}
