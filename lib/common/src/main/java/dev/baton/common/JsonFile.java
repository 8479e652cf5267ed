package dev.baton.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file with one JSON value in a {@link StoredFormat} envelope. */
public record JsonFile<T>(Path path, StoredFormat format, Class<T> type) {
  private static final Logger LOG = LoggerFactory.getLogger(JsonFile.class);

  /** Returns empty if the file is missing, damaged or unreadable. */
  public Optional<T> readValue() {
    try {
      return readIntactValue();
    } catch (IOException e) {
      return ignoreDamage(e);
    }
  }

  /** Returns empty if the file is missing or damaged. An I/O error may be transient. */
  public Optional<T> readIntactValue() throws IOException {
    try {
      return Optional.of(
          Json.parseStored(
              format.unwrapPayload(Files.readAllBytes(path), path.toString()),
              type,
              path.toString()));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (CorruptDataException e) {
      return ignoreDamage(e);
    }
  }

  public void writeValue(T value) {
    try {
      DurableFiles.replaceFile(path, format.wrapPayload(Json.toBytes(value)));
    } catch (IOException e) {
      throw new UnavailableException("cannot write " + path + ": " + e.getMessage(), e);
    }
  }

  private Optional<T> ignoreDamage(Exception cause) {
    LOG.warn("Treating the damaged file {} as missing: {}", path, cause.getMessage());
    return Optional.empty();
  }
}
