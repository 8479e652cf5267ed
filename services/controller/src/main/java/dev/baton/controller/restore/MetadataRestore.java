package dev.baton.controller.restore;

import static java.util.Objects.requireNonNull;

import dev.baton.common.Endpoint;
import dev.baton.common.Polling;
import dev.baton.common.UnavailableException;
import dev.baton.controller.environment.EnvironmentCounter;
import dev.baton.controller.zookeeper.HistoryPrefix;
import dev.baton.controller.zookeeper.LineageHistory;
import dev.baton.controller.zookeeper.MetadataServer;
import dev.baton.engine.DiskCounter;
import dev.baton.metadata.TableCache;
import dev.baton.metadata.client.MetadataCopy;
import dev.baton.metadata.client.MetadataImage;
import dev.baton.metadata.registry.ClusterSettings;
import dev.baton.metadata.registry.NodeInfo;
import dev.baton.metadata.registry.Role;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.NodeContext;
import java.io.IOException;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out a {@link RestoreRequest} on empty metadata. It takes the newest of the backup and the
 * query nodes' copies. One thread at a time may call it, and blocks.
 */
public final class MetadataRestore {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataRestore.class);
  private static final long CALL_TIMEOUT_MS = 10_000;

  private final NodeContext node;
  private final RestoreRequest request;
  private final RestoreTarget configuredTarget;
  private final Map<String, Endpoint> holderEndpoints = new HashMap<>();
  private final ImageImport imageImport;
  private final ImageSelection selection;

  private MetadataRestore(
      NodeContext node,
      RestoreRequest request,
      MetadataServer server,
      RestoreTarget target,
      Map<String, Endpoint> copyHolders)
      throws IOException {
    this.node = node;
    this.request = request;
    configuredTarget = target;
    holderEndpoints.putAll(copyHolders);
    imageImport = new ImageImport(server);
    Map<String, Endpoint> controllers =
        target.nodes().stream()
            .filter(member -> member.role() == Role.CONTROLLER)
            .collect(Collectors.toMap(NodeInfo::name, NodeInfo::rpcEndpoint));
    selection =
        new ImageSelection(
            request,
            RestoreRequest.getImageDirectory(node.dataDirectory()).readImage(),
            copyHolders.keySet(),
            controllers.keySet(),
            name ->
                fetchCopy(
                    node,
                    requireNonNull(holderEndpoints.getOrDefault(name, controllers.get(name)))));
  }

  /**
   * Offers a pending restore this controller's earlier metadata. Call it before the controller can
   * vote.
   */
  public static void serveOwnImage(NodeContext node) throws IOException {
    MetadataImage own = RestoreRequest.readPendingOwnImage(node.dataDirectory());
    node.rpc()
        .addMethod(
            MetadataCopy.METHOD,
            read -> CompletableFuture.completedFuture(own.answerRequest(read)));
  }

  /**
   * Returns the restore that is pending. {@code copyHolders} are the nodes that keep a copy, by
   * name.
   */
  public static Optional<MetadataRestore> findPending(
      NodeContext node,
      MetadataServer server,
      RestoreTarget target,
      Map<String, Endpoint> copyHolders)
      throws IOException {
    Optional<RestoreRequest> request = RestoreRequest.readFrom(node.dataDirectory());
    return request.isEmpty()
        ? Optional.empty()
        : Optional.of(new MetadataRestore(node, request.get(), server, target, copyHolders));
  }

  /**
   * Throws {@link UnavailableException} with the reason if it cannot proceed yet. Safe to repeat.
   */
  public void restoreMetadata() {
    ImageSelection.Result selected;
    RestoreTarget target;
    do {
      selected = selection.selectImage();
      target =
          request.rehearsal()
              ? configuredTarget
              : configuredTarget.withAddedNodes(selected.image(), request.lostNodes());
    } while (addHolders(target));
    MetadataImage image =
        EnvironmentCounter.skipLostIds(
            selected.image(), System.currentTimeMillis(), new SecureRandom());
    LOG.info("Restoring the metadata of transaction 0x{}", Long.toHexString(image.zxid()));
    imageImport.importImage(
        request.discardLog()
            ? LogRestart.discardLog(
                target.replacePlacements(image, request.lostNodes()),
                target,
                new ClusterSettings.LastLogRestart(System.currentTimeMillis(), request.rehearsal()))
            : RouteConfirmation.addTo(permitNewerDisks(image), request.lostNodes()),
        selected.ancestry(),
        request.discardLog());
  }

  /**
   * Makes the selection wait for each query node of {@code target}, and returns whether one is new.
   */
  private boolean addHolders(RestoreTarget target) {
    int previousCount = holderEndpoints.size();
    for (NodeInfo member : target.nodes()) {
      if (member.role() == Role.QUERY
          && holderEndpoints.putIfAbsent(member.name(), member.rpcEndpoint()) == null) {
        selection.addHolder(member.name());
      }
    }
    return holderEndpoints.size() > previousCount;
  }

  /**
   * Blocks until the cluster exists and no step of a restore is pending. Readers and writers of the
   * log start after it.
   */
  public static void awaitCompletion(NodeContext node) {
    node.cluster().awaitSettings();
    List<TableCache<?>> steps =
        List.of(
            node.cluster().awaitTable(RouteConfirmation.TABLE),
            node.cluster().awaitTable(LogRestart.TABLE));
    BooleanSupplier isComplete =
        () -> steps.stream().allMatch(step -> step.getEntry(Tables.SINGLETON_KEY).isEmpty());
    node.health()
        .addStartCheck(() ->
            isComplete.getAsBoolean()
                ? List.of()
                : List.of(
                    "the restore has not finished; the leading controller's /readyz has the details"));
    Polling.waitUntil(Long.MAX_VALUE / 2, isComplete);
  }

  public void deleteRequest() throws IOException {
    Files.delete(RestoreRequest.getFile(node.dataDirectory()));
  }

  public static HistoryPrefix readPrefix(MetadataImage image) {
    return LineageHistory.ofImage(image).toPrefix(image.zxid());
  }

  private static MetadataImage fetchCopy(NodeContext node, Endpoint holder) {
    return MetadataImage.EMPTY.fetchChanges(
        read -> node.cluster().rpc().call(holder, MetadataCopy.METHOD, read, CALL_TIMEOUT_MS));
  }

  private static MetadataImage permitNewerDisks(MetadataImage image) {
    Map<String, DiskCounter.DiskGeneration> disks = image.readTable(DiskCounter.TABLE);
    disks.replaceAll((_, disk) -> disk.markRestored());
    return image.replaceTable(DiskCounter.TABLE, disks);
  }
}
