package dev.baton.cli.backup;

import dev.baton.cli.config.DirectoryLock;
import dev.baton.common.ConflictException;
import dev.baton.common.Feature;
import dev.baton.common.FeatureGate;
import dev.baton.common.Futures;
import dev.baton.common.InvalidInputException;
import dev.baton.common.UnavailableException;
import dev.baton.controller.restore.MetadataRestore;
import dev.baton.metadata.client.ImageDirectory;
import dev.baton.metadata.client.MetadataImage;
import dev.baton.metadata.registry.ClusterSettings;
import dev.baton.metadata.registry.Tables;
import dev.baton.node.ClusterAccess;
import dev.baton.node.ClusterConnection;
import dev.baton.replica.ReplicaBackup;
import dev.baton.replica.lifecycle.RecordedDecisions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A backup: {@code replicas/PARTITION} for each data partition, and {@code metadata}. The metadata
 * is taken last, so it knows every environment that has events in the backup.
 */
public record BackupDirectory(Path path) {
  private static final int COPY_THREAD_COUNT = 4;

  /** Creates the backup, or brings an earlier one of the same cluster up to date. Blocks. */
  public ClusterSettings updateFrom(ClusterConnection connection, Consumer<String> reportWarning)
      throws IOException {
    ClusterAccess cluster = connection.access();
    ClusterSettings settings =
        Futures.awaitResult(cluster.metadata().readEntry(Tables.SETTINGS, Tables.SINGLETON_KEY))
            .orElseThrow(() -> new UnavailableException("the controllers have no cluster yet"))
            .value();
    FeatureGate features = settings::resolveFeatureLevel;
    features.requireFeature(Feature.BACKUP, "a backup");
    DirectoryLock.createPrivateDirectory(path);
    requireEmptyOrBackupOf(settings);
    try (var _ = DirectoryLock.acquire(path, "--output");
        ExecutorService executor = Executors.newFixedThreadPool(COPY_THREAD_COUNT)) {
      DirectoryLock.createPrivateDirectory(getReplicasDirectory());
      Set<Integer> lagging = FlushBarrier.awaitFlushes(cluster, settings.partitionCount());
      if (!lagging.isEmpty()) {
        reportWarning.accept(
            "partitions "
                + lagging
                + " have no writer or only lagging replicas, so the backup may lack their latest events");
      }
      RecordedDecisions decisions = new RecordedDecisions(cluster);
      Futures.awaitResult(
          Futures.collectAll(
              IntStream.range(0, settings.partitionCount())
                  .mapToObj(partition ->
                      CompletableFuture.runAsync(
                          () -> copyPartition(cluster, decisions, partition), executor))
                  .toList()));
      storeMetadata(connection.metadata().fetchImage(MetadataImage.EMPTY));
    }
    return settings;
  }

  public MetadataImage readMetadata() throws IOException {
    MetadataImage image = getImageDirectory().readImage();
    if (image.findSettings().isEmpty()) {
      throw new InvalidInputException(
          "--from " + path + " holds no finished backup; \"baton backup\" writes one");
    }
    return image;
  }

  /** Controllers on old disks answer this process, which has seen no newer metadata. */
  void storeMetadata(MetadataImage image) throws IOException {
    MetadataImage stored = getImageDirectory().readImage();
    if (stored.findSettings().isPresent()
        && MetadataRestore.readPrefix(stored).isAheadOf(MetadataRestore.readPrefix(image))) {
      throw new ConflictException(
          "--output %s keeps its metadata, because the controllers' is older; see \"baton status\""
              .formatted(path));
    }
    getImageDirectory().writeImage(image);
  }

  Path getReplicasDirectory() {
    return path.resolve("replicas");
  }

  private void copyPartition(ClusterAccess cluster, RecordedDecisions decisions, int partition) {
    try {
      ReplicaBackup.copyPartition(cluster, decisions, partition, getReplicasDirectory());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void requireEmptyOrBackupOf(ClusterSettings settings) throws IOException {
    try (Stream<Path> entries = Files.list(path)) {
      if (!entries
          .map(entry -> entry.getFileName().toString())
          .allMatch(
              Set.of("metadata", "replicas", "lost+found", DirectoryLock.FILE_NAME)::contains)) {
        throw new InvalidInputException("--output " + path + " is neither empty nor a backup");
      }
    }
    Optional<String> otherId =
        getImageDirectory()
            .readImage()
            .findSettings()
            .map(ClusterSettings::clusterId)
            .filter(id -> !id.equals(settings.clusterId()));
    if (otherId.isPresent()) {
      throw new InvalidInputException(
          "--output %s holds a backup of cluster %s, not of %s"
              .formatted(path, otherId.get(), settings.clusterId()));
    }
  }

  private ImageDirectory getImageDirectory() {
    return new ImageDirectory(path.resolve("metadata"));
  }
}
