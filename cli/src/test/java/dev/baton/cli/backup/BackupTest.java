package dev.baton.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.cli.config.ConfigurationFiles;
import dev.baton.cli.config.NodeConfiguration;
import dev.baton.cli.config.NodeFiles;
import dev.baton.cli.config.Topology;
import dev.baton.common.ConflictException;
import dev.baton.common.CorruptDataException;
import dev.baton.controller.zookeeper.LineageHistory;
import dev.baton.metadata.InMemoryMetadataStore;
import dev.baton.metadata.client.MetadataImage;
import dev.baton.metadata.protocol.PageVersion;
import dev.baton.metadata.protocol.StoredPage;
import dev.baton.metadata.registry.ClusterSettings;
import dev.baton.metadata.registry.Placement;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.TestNodes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
  private static final Path TOPOLOGY = Path.of("../deploy/topology.yaml");

  @TempDir Path directory;

  @Test
  void olderMetadataDoesNotReplaceTheBackups() throws IOException {
    BackupDirectory backup = createBackup();

    assertThatThrownBy(() -> backup.storeMetadata(createImage(9)))
        .isInstanceOf(ConflictException.class);
    assertThat(backup.readMetadata().zxid()).isEqualTo(10);

    backup.storeMetadata(createImage(11));
    assertThat(backup.readMetadata().zxid()).isEqualTo(11);
  }

  @Test
  void reportsAPartitionWhoseEndNoWriterConfirms() {
    try (TestNodes nodes = new TestNodes(new InMemoryMetadataStore(), directory)) {
      assertThat(FlushBarrier.awaitFlushes(nodes.createClientAccess(), 1)).containsExactly(0);
    }
  }

  @Test
  void restoresAPartitionOfRemovedNodesAndPassesDamageOnlyIfLossIsAccepted() throws IOException {
    BackupDirectory backup = createBackup();
    Topology topology = ConfigurationFiles.readYaml(TOPOLOGY, Topology.class);
    List<NodeFiles> nodes =
        List.of(
            new NodeFiles(
                directory,
                new NodeConfiguration(
                    "query-1", "data", null, "s".repeat(16), "hash", "hash", topology)));
    List<String> report = new ArrayList<>();

    assertThatThrownBy(() -> new NodeRestore(backup, false).prepareNodes(nodes, report::add))
        .isInstanceOf(CorruptDataException.class);
    new NodeRestore(backup, true).prepareNodes(nodes, report::add);

    assertThat(report).singleElement().asString().contains("Warning: the backup of partition 0");
  }

  /** Returns a backup that has lost the files of partition 0. */
  private BackupDirectory createBackup() throws IOException {
    BackupDirectory backup = new BackupDirectory(directory.resolve("backup"));
    backup.storeMetadata(createImage(10));
    return backup;
  }

  private static MetadataImage createImage(long zxid) {
    byte[] history =
        new LineageHistory(1, null, List.of(new LineageHistory.Epoch(1, 7, 0))).toBytes();
    return new MetadataImage(
            zxid,
            0,
            Map.of(
                LineageHistory.PATH,
                new StoredPage(LineageHistory.PATH, new PageVersion(0, 0), zxid, history)))
        .replaceTable(
            Tables.SETTINGS,
            Map.of(Tables.SINGLETON_KEY, new ClusterSettings("test", 256, 1, "blue")))
        .replaceTable(
            Tables.PLACEMENTS,
            Map.of("0", new Placement(0, List.of(), List.of("removed"), List.of())));
  }
}
