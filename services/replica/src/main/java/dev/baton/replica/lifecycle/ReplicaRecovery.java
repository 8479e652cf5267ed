package dev.baton.replica.lifecycle;

import dev.baton.common.CorruptDataException;
import dev.baton.common.UnavailableException;
import dev.baton.log.Checkpoint;
import dev.baton.log.Position;
import dev.baton.metadata.registry.PartitionProgress;
import dev.baton.replica.file.Manifest;
import dev.baton.replica.file.ShardFiles;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Decides where a replica's files come from, and when they may go. Files are deleted only when the
 * log or another node has their events. One operation runs at a time.
 */
final class ReplicaRecovery {
  private final ReplicaContext context;
  private final Peers peers;
  private final ShardFiles files;
  private final int partition;
  private final PeerCopier copier;

  ReplicaRecovery(ReplicaContext context, ShardFiles files) {
    this.context = context;
    this.peers = context.peers();
    this.files = files;
    this.partition = files.partition();
    this.copier = new PeerCopier(context, files);
  }

  /** Opens the stored files, if there are any, so that peers can read them. */
  CompletableFuture<Void> loadFiles() {
    return submitTask(files::loadFiles);
  }

  /** Completes once the files are valid, and the log is retained from their checkpoint. */
  CompletableFuture<Void> prepareFiles() {
    return loadFiles()
        .thenCompose(_ -> context.publisher().retainLog(partition, getCommittedPosition()))
        .thenCompose(logStart ->
            files
                    .findManifest()
                    .filter(manifest -> manifest.reachesPosition(logStart.position()))
                    .isPresent()
                ? CompletableFuture.completedFuture(null)
                : rebuildFiles(logStart));
  }

  /**
   * Deletes an unplaced replica if every placed one has its events, and completes with whether it
   * did.
   */
  CompletableFuture<Boolean> deleteIfRedundant() {
    List<String> placedNodes = peers.listPlacedNodes(partition);
    return loadFiles()
        .thenCompose(_ -> peers.findHolders(placedNodes, partition, getCommittedPosition()))
        .thenCompose(holders ->
            holders.isEmpty() || !holders.equals(placedNodes)
                ? CompletableFuture.completedFuture(false)
                : submitTask(this::deleteFiles).thenApply(_ -> true));
  }

  private void deleteFiles() throws IOException {
    copier.discardCopiesExcept(List.of());
    files.deleteFiles();
  }

  /** Prefers a placed peer; then the log if it has every event; then a former replica. */
  private CompletableFuture<Void> rebuildFiles(Checkpoint logStart) {
    return peers
        .findHolders(peers.listPlacedNodes(partition), partition, logStart.position())
        .thenCompose(holders ->
            holders.isEmpty() && logStart.sequence() > 0
                ? peers.findHolders(peers.listQueryNodes(), partition, logStart.position())
                : CompletableFuture.completedFuture(holders))
        .thenCompose(holders ->
            DiskTask.submitTask(
                context.runtime().copyExecutor(), () -> restoreFiles(holders, logStart)));
  }

  private void restoreFiles(List<String> holders, Checkpoint logStart) throws IOException {
    String problem = "no other node has them";
    for (String holder : holders) {
      try {
        copier.copyReplica(holder);
        return;
      } catch (UnavailableException | CorruptDataException e) {
        problem = "copying from " + holder + " failed: " + e.getMessage();
      }
    }
    if (logStart.sequence() == 0) {
      files.replaceFiles(new PartitionProgress(logStart, List.of()), 0, List.of());
    } else if (!files.tryAcceptLoss(logStart)) {
      throw new UnavailableException(
          "the events below sequence %d are no longer in the log, and %s"
              .formatted(logStart.sequence(), problem));
    }
    copier.discardCopiesExcept(List.of());
  }

  private Position getCommittedPosition() {
    return files.findManifest().map(Manifest::checkpoint).orElse(Checkpoint.START).position();
  }

  private CompletableFuture<Void> submitTask(DiskTask task) {
    return DiskTask.submitTask(context.runtime().diskExecutor(), task);
  }
}
