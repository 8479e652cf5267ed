package dev.baton.controller.restore;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.baton.common.DurableFiles;
import dev.baton.common.Json;
import dev.baton.common.StoredFormat;
import dev.baton.controller.zookeeper.StoredMetadata;
import dev.baton.metadata.client.ImageDirectory;
import dev.baton.metadata.client.MetadataImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What {@code baton restore} leaves in a controller's data directory, beside the backup's image.
 *
 * @param discardLog every partition starts a new log
 * @param rehearsal the restored cluster sends no notifications; needs {@code discardLog}
 * @param lostNodes the nodes for which the restore does not wait
 */
public record RestoreRequest(boolean discardLog, boolean rehearsal, List<String> lostNodes) {
  public static final String DIRECTORY_NAME = "restore";

  private static final StoredFormat FORMAT = new StoredFormat("BRST", 2);

  /** Version 1 has only {@code discardLog}. */
  @JsonCreator
  static RestoreRequest applyDefaults(
      @JsonProperty("discard_log") boolean discardLog,
      @JsonProperty("rehearsal") @Nullable Boolean rehearsal,
      @JsonProperty("lost_nodes") @Nullable List<String> lostNodes) {
    return new RestoreRequest(
        discardLog, Boolean.TRUE.equals(rehearsal), lostNodes == null ? List.of() : lostNodes);
  }

  /** Returns whether this restore must use nothing that an earlier rehearsal left on the nodes. */
  public boolean replacesRehearsal(boolean hasBackup) {
    return discardLog && (hasBackup || !rehearsal);
  }

  /**
   * Returns the metadata of a stopped controller, or what it had before a restore that is still
   * pending. The result is empty if there is neither.
   *
   * @throws CorruptDataException if it is damaged
   */
  public static MetadataImage readOwnImage(Path dataDirectory) throws IOException {
    MetadataImage stored =
        StoredMetadata.readImage(dataDirectory.resolve(StoredMetadata.DIRECTORY_NAME));
    return stored.findSettings().isPresent() ? stored : readPendingOwnImage(dataDirectory);
  }

  static MetadataImage readPendingOwnImage(Path dataDirectory) throws IOException {
    return Files.exists(getFile(dataDirectory))
        ? getOwnImageDirectory(dataDirectory).readImage()
        : MetadataImage.EMPTY;
  }

  /**
   * Stores this request with {@code backup} and the controller's {@code own} image. Each may be
   * empty.
   */
  public void writeTo(Path dataDirectory, MetadataImage backup, MetadataImage own)
      throws IOException {
    getImageDirectory(dataDirectory).writeImage(backup);
    getOwnImageDirectory(dataDirectory).writeImage(own);
    DurableFiles.replaceFile(getFile(dataDirectory), FORMAT.wrapPayload(Json.toBytes(this)));
  }

  static Optional<RestoreRequest> readFrom(Path dataDirectory) throws IOException {
    Path file = getFile(dataDirectory);
    return Files.exists(file)
        ? Optional.of(
            Json.parseStored(
                FORMAT.unwrapPayload(Files.readAllBytes(file), file.toString()),
                RestoreRequest.class,
                file.toString()))
        : Optional.empty();
  }

  static ImageDirectory getImageDirectory(Path dataDirectory) {
    return new ImageDirectory(dataDirectory.resolve(DIRECTORY_NAME));
  }

  private static ImageDirectory getOwnImageDirectory(Path dataDirectory) {
    return new ImageDirectory(dataDirectory.resolve(DIRECTORY_NAME, "own"));
  }

  static Path getFile(Path dataDirectory) {
    return dataDirectory.resolve(DIRECTORY_NAME, "request");
  }
}
