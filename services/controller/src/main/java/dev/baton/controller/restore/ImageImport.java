package dev.baton.controller.restore;

import static java.util.Objects.requireNonNull;

import dev.baton.common.ConflictException;
import dev.baton.common.Futures;
import dev.baton.controller.zookeeper.Ancestry;
import dev.baton.controller.zookeeper.LineageHistory;
import dev.baton.controller.zookeeper.MetadataServer;
import dev.baton.metadata.Table;
import dev.baton.metadata.client.MetadataImage;
import dev.baton.metadata.protocol.MetadataRequest;
import dev.baton.metadata.protocol.PageWrite;
import dev.baton.metadata.protocol.StoredPage;
import dev.baton.metadata.registry.SupportedLevel;
import dev.baton.metadata.registry.Tables;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Writes an image into metadata that has no settings yet. The settings and the lineage come last,
 * in one transaction, so no node starts on a part of the image. Blocks.
 */
public record ImageImport(MetadataServer server) {
  private static final int MAX_BATCH_BYTES = 1 << 20;

  /**
   * Throws {@link ConflictException} if another writer interfered, after which it may be repeated.
   *
   * @param ancestry that of {@code image}, and of the other images whose changes it includes
   */
  public void importImage(MetadataImage image, Ancestry ancestry, boolean discardsLog) {
    StoredPage settings = getOnlyPage(image, Tables.SETTINGS);
    StoredPage ancestryPage =
        getOnlyPage(
            MetadataImage.EMPTY.replaceTable(
                Ancestry.TABLE, Map.of(Tables.SINGLETON_KEY, ancestry)),
            Ancestry.TABLE);
    Set<String> skippedPaths =
        new HashSet<>(List.of(settings.path(), ancestryPage.path(), LineageHistory.PATH));
    // Nodes on empty disks have registered already, perhaps at new addresses.
    for (Table<?> table : List.of(Tables.NODES, SupportedLevel.TABLE)) {
      Futures.awaitResult(server.handleRequest(new MetadataRequest.ReadTable(table.name())))
          .pages()
          .forEach(page -> skippedPaths.add(page.path()));
    }
    Map<String, byte[]> batch = new HashMap<>();
    int batchBytes = 0;
    for (StoredPage page : image.pages().values()) {
      if (!skippedPaths.contains(page.path())) {
        byte[] data = requireNonNull(page.data());
        batch.put(page.path(), data);
        batchBytes += data.length;
      }
      if (batchBytes >= MAX_BATCH_BYTES) {
        writeBatch(batch, settings.path());
        batch.clear();
        batchBytes = 0;
      }
    }
    batch.put(settings.path(), requireNonNull(settings.data()));
    batch.put(ancestryPage.path(), requireNonNull(ancestryPage.data()));
    batch.put(LineageHistory.PATH, continueHistory(image, ancestry, discardsLog).toBytes());
    writeBatch(batch, settings.path());
  }

  private static StoredPage getOnlyPage(MetadataImage image, Table<?> table) {
    return image.filterTables(table.name()::equals).pages().values().iterator().next();
  }

  private LineageHistory continueHistory(
      MetadataImage image, Ancestry ancestry, boolean discardsLog) {
    LineageHistory source = LineageHistory.ofImage(image);
    long previousTimeMs = ancestry.ancestors().getLast().prefix().restoreTimeMs();
    return new LineageHistory(
        source.originId(),
        new LineageHistory.Restore(
            Math.max(System.currentTimeMillis(), previousTimeMs + 1),
            source.toPrefix(image.zxid()),
            discardsLog),
        LineageHistory.decodePage(readPages(List.of(LineageHistory.PATH)).getFirst()).epochs());
  }

  private void writeBatch(Map<String, byte[]> dataByPath, String settingsPath) {
    List<StoredPage> current =
        readPages(
            Stream.concat(Stream.of(settingsPath), dataByPath.keySet().stream())
                .distinct()
                .toList());
    List<PageWrite> writes =
        current.stream()
            .map(page -> new PageWrite(page.path(), page.version(), dataByPath.get(page.path())))
            .toList();
    if (current.getFirst().data() != null
        || !Futures.awaitResult(server.handleRequest(new MetadataRequest.Write(writes)))
            .applied()) {
      throw new ConflictException("the metadata changed during the restore");
    }
  }

  private List<StoredPage> readPages(List<String> paths) {
    return Futures.awaitResult(server.handleRequest(new MetadataRequest.Read(paths, true))).pages();
  }
}
