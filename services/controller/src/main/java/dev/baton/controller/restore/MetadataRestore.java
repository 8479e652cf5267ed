package dev.baton.controller.restore;

import dev.baton.common.Endpoint;
import dev.baton.common.ThreadEventLoop;
import dev.baton.common.UnavailableException;
import dev.baton.controller.environment.EnvironmentCounter;
import dev.baton.controller.zookeeper.HistoryPrefix;
import dev.baton.controller.zookeeper.MetadataServer;
import dev.baton.engine.DiskCounter;
import dev.baton.metadata.client.MetadataCopy;
import dev.baton.metadata.client.MetadataImage;
import dev.baton.node.NodeContext;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out a {@link RestoreRequest} on empty metadata. It takes the newest of the backup and the
 * query nodes' copies. One thread at a time may call it, and blocks.
 */
public final class MetadataRestore {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataRestore.class);
  private static final long CALL_TIMEOUT_MS = 10_000;

  /** How long the restore waits for query nodes that do not answer. */
  private static final long COPY_TIMEOUT_MS = 60_000;

  private final NodeContext node;
  private final RestoreRequest request;
  private final ImageImport imageImport;
  private final MetadataImage backup;
  private final Map<String, Endpoint> unresponsiveHolders;
  private final List<MetadataImage> copies = new ArrayList<>();
  private long copyDeadlineMs = Long.MAX_VALUE;

  private MetadataRestore(
      NodeContext node,
      RestoreRequest request,
      MetadataServer server,
      Map<String, Endpoint> copyHolders)
      throws IOException {
    this.node = node;
    this.request = request;
    imageImport = new ImageImport(server);
    backup = RestoreRequest.getImageDirectory(node.dataDirectory()).readImage();
    unresponsiveHolders = new TreeMap<>(copyHolders);
  }

  /**
   * Returns the restore that is pending. {@code copyHolders} are the nodes that keep a copy, by
   * name.
   */
  public static Optional<MetadataRestore> findPending(
      NodeContext node, MetadataServer server, Map<String, Endpoint> copyHolders)
      throws IOException {
    Optional<RestoreRequest> request = RestoreRequest.readFrom(node.dataDirectory());
    return request.isEmpty()
        ? Optional.empty()
        : Optional.of(new MetadataRestore(node, request.get(), server, copyHolders));
  }

  /**
   * Throws {@link UnavailableException} with the reason if it cannot proceed yet. Safe to repeat.
   */
  public void restoreMetadata() {
    MetadataImage image = EnvironmentCounter.skipLostIds(selectImage(), System.currentTimeMillis());
    LOG.info("Restoring the metadata of transaction 0x{}", Long.toHexString(image.zxid()));
    imageImport.importImage(
        request.discardLog()
            ? LogRestart.discardLog(image, System.currentTimeMillis())
            : permitNewerDisks(image),
        request.discardLog());
  }

  public void deleteRequest() throws IOException {
    Files.delete(RestoreRequest.getFile(node.dataDirectory()));
  }

  private MetadataImage selectImage() {
    copyDeadlineMs = Math.min(copyDeadlineMs, ThreadEventLoop.readMonotonicMs() + COPY_TIMEOUT_MS);
    unresponsiveHolders.values().removeIf(this::tryFetchCopy);
    if (!unresponsiveHolders.isEmpty() && ThreadEventLoop.readMonotonicMs() < copyDeadlineMs) {
      throw new UnavailableException(
          "the restore waits for the copies of the metadata on " + unresponsiveHolders.keySet());
    }
    if (copies.isEmpty() && !request.discardLog()) {
      throw new UnavailableException(
          "no query node has a copy of the metadata, and a backup does not describe the present log; start those query nodes on their disks, or repeat \"baton restore\" with --from and --discard-log");
    }
    List<MetadataImage> candidates = new ArrayList<>(copies);
    backup.findSettings().ifPresent(_ -> candidates.add(backup));
    List<String> clusterIds =
        candidates.stream()
            .map(image -> image.findSettings().orElseThrow().clusterId())
            .distinct()
            .toList();
    if (clusterIds.size() != 1) {
      throw new UnavailableException(
          clusterIds.isEmpty()
              ? "no query node has a copy of the metadata; repeat \"baton restore\" with --from"
              : "the backup and the query nodes' copies belong to different clusters: "
                  + clusterIds);
    }
    return candidates.stream()
        .reduce((best, next) -> readPrefix(next).isAheadOf(readPrefix(best)) ? next : best)
        .orElseThrow();
  }

  public static HistoryPrefix readPrefix(MetadataImage image) {
    return ImageImport.readHistory(image).toPrefix(image.zxid());
  }

  private boolean tryFetchCopy(Endpoint holder) {
    try {
      MetadataImage copy =
          MetadataImage.EMPTY.fetchChanges(read ->
              node.cluster().rpc().call(holder, MetadataCopy.METHOD, read, CALL_TIMEOUT_MS));
      copy.findSettings().ifPresent(_ -> copies.add(copy));
      return true;
    } catch (UnavailableException _) {
      return false;
    }
  }

  private static MetadataImage permitNewerDisks(MetadataImage image) {
    Map<String, DiskCounter.DiskGeneration> disks = image.readTable(DiskCounter.TABLE);
    disks.replaceAll((_, disk) -> disk.markRestored());
    return image.replaceTable(DiskCounter.TABLE, disks);
  }
}
