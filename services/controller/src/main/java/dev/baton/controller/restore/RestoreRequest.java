package dev.baton.controller.restore;

import dev.baton.common.DurableFiles;
import dev.baton.common.Json;
import dev.baton.common.StoredFormat;
import dev.baton.metadata.client.ImageDirectory;
import dev.baton.metadata.client.MetadataImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * What {@code baton restore} leaves in a controller's data directory, beside the backup's image.
 *
 * @param discardLog every partition starts a new log
 */
public record RestoreRequest(boolean discardLog) {
  public static final String DIRECTORY_NAME = "restore";

  private static final StoredFormat FORMAT = new StoredFormat("BRST", 1);

  /** Stores this request with {@code backup}, which may be empty. */
  public void writeTo(Path dataDirectory, MetadataImage backup) throws IOException {
    getImageDirectory(dataDirectory).writeImage(backup);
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

  static Path getFile(Path dataDirectory) {
    return dataDirectory.resolve(DIRECTORY_NAME, "request");
  }
}
