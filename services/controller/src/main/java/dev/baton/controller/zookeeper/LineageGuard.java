package dev.baton.controller.zookeeper;

import dev.baton.common.ConflictException;
import dev.baton.common.UnavailableException;
import dev.baton.metadata.Table;
import dev.baton.metadata.client.MetadataImage;
import dev.baton.metadata.protocol.Lineage;
import dev.baton.metadata.protocol.MetadataRequest;
import dev.baton.metadata.protocol.PageWrite;
import dev.baton.metadata.protocol.SeenMetadata;
import dev.baton.metadata.protocol.StoredPage;
import dev.baton.metadata.registry.Tables;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Checks requests against the {@link LineageHistory} for as long as one session lasts. Owned by the
 * loop.
 */
final class LineageGuard {
  private static final String SETTINGS_PATH = getSingletonPath(Tables.SETTINGS);
  private static final String ANCESTRY_PATH = getSingletonPath(Ancestry.TABLE);

  private final PageStore store;
  private final RefusedNodes refusedNodes;
  private LineageHistory history;

  private LineageGuard(PageStore store, RefusedNodes refusedNodes, LineageHistory history) {
    this.store = store;
    this.refusedNodes = refusedNodes;
    this.history = history;
  }

  /** Completes once the history lists the epoch in which {@code store} was opened. */
  static CompletableFuture<LineageGuard> open(
      PageStore store, LocalTree tree, RefusedNodes refusedNodes) {
    return store
        .readPages(List.of(LineageHistory.PATH), false)
        .thenApply(List::getFirst)
        .thenCompose(page -> {
          LineageHistory stored =
              page.data() == null ? LineageHistory.createOrigin() : LineageHistory.decodePage(page);
          if (stored.hasEpoch(tree.getEpoch())) {
            return CompletableFuture.completedFuture(new LineageGuard(store, refusedNodes, stored));
          }
          byte[] extended = stored.withEpoch(tree.getEpoch(), tree.getLastChangeZxid()).toBytes();
          return store
              .writePages(List.of(new PageWrite(LineageHistory.PATH, page.version(), extended)))
              .thenCompose(_ -> open(store, tree, refusedNodes));
        });
  }

  /**
   * Keeps outdated metadata as it is, so that nothing is trimmed or placed by it. Nodes may still
   * register, which lets the controllers start and report the cause.
   */
  void requireWritable(MetadataRequest.Write request) {
    Optional<String> proof = refusedNodes.findProofOfLoss();
    if (proof.isPresent()
        && !request.writes().stream()
            .allMatch(write ->
                write.path().startsWith(PageStore.getTablePath(Tables.NODES.name()) + "/"))) {
      throw new ConflictException(proof.get());
    }
  }

  /** Completes with the present lineage, or fails with {@link ConflictException}. */
  CompletableFuture<Lineage> checkRequest(MetadataRequest.Checked request) {
    SeenMetadata seen = request.seen();
    if (seen != null && history.includesTransactions(seen)) {
      return CompletableFuture.completedFuture(history.toLineage());
    }
    // This controller may have been deposed, or may not know of a restore yet.
    return store
        .readPages(List.of(LineageHistory.PATH, ANCESTRY_PATH, SETTINGS_PATH), true)
        .thenApply(pages -> {
          history = LineageHistory.decodePage(pages.getFirst());
          Optional<LineageHistory.Mismatch> mismatch =
              seen == null
                  ? Optional.empty()
                  : history.findMismatch(seen, request.cached(), decodeAncestry(pages.get(1)));
          if (mismatch.isEmpty()) {
            return history.toLineage();
          }
          String nodeName = request.nodeName();
          if (nodeName != null) {
            refusedNodes.recordRefusal(nodeName, mismatch.get());
          } else if (mismatch.get() == LineageHistory.Mismatch.OTHER_CLUSTER
              && pages.getLast().data() == null) {
            // A refusal ends a consumer, and a restore writes the settings last.
            throw new UnavailableException(
                "the controllers' metadata is empty, or its restore has not finished");
          }
          throw new ConflictException(mismatch.get().describeFor(nodeName));
        });
  }

  private Ancestry decodeAncestry(StoredPage page) {
    return Ancestry.readStored(
        new MetadataImage(0, 0, page.data() == null ? Map.of() : Map.of(page.path(), page)),
        history);
  }

  private static String getSingletonPath(Table<?> table) {
    return PageStore.getTablePath(table.name()) + "/key-" + Tables.SINGLETON_KEY;
  }
}
