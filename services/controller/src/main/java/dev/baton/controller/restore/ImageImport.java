package dev.baton.controller.restore;

import static java.util.Objects.requireNonNull;

import dev.baton.common.ConflictException;
import dev.baton.common.Futures;
import dev.baton.controller.zookeeper.HistoryPrefix;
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

  static LineageHistory readHistory(MetadataImage image) {
    return LineageHistory.decodePage(requireNonNull(image.pages().get(LineageHistory.PATH)));
  }

  /**
   * Throws {@link ConflictException} if another writer interfered, after which it may be repeated.
   */
  public void importImage(MetadataImage image, boolean discardsLog) {
    StoredPage settings =
        image.filterTables(Tables.SETTINGS.name()::equals).pages().values().iterator().next();
    Set<String> skippedPaths = new HashSet<>(List.of(settings.path(), LineageHistory.PATH));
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
    batch.put(LineageHistory.PATH, continueHistory(image, discardsLog).toBytes());
    writeBatch(batch, settings.path());
  }

  private LineageHistory continueHistory(MetadataImage image, boolean discardsLog) {
    LineageHistory source = readHistory(image);
    HistoryPrefix prefix = source.toPrefix(image.zxid());
    return new LineageHistory(
        source.originId(),
        new LineageHistory.Restore(
            Math.max(System.currentTimeMillis(), prefix.restoreTimeMs() + 1), prefix, discardsLog),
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
