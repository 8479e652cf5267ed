package dev.baton.engine;

import dev.baton.common.DurableFiles;
import dev.baton.common.Futures;
import dev.baton.common.InvalidInputException;
import dev.baton.common.Json;
import dev.baton.common.StoredFormat;
import dev.baton.common.UnavailableException;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.UnaryOperator;

/**
 * Detects that a log server has an empty or old disk. A counter advances on the disk first and in
 * the metadata second, so a disk whose count is below the metadata's has lost writes. One thread at
 * a time may advance it.
 *
 * <p>The file {@code disk-counter} is a {@link StoredFormat} envelope around a {@link
 * DiskGeneration} as JSON.
 */
public final class DiskCounter {
  /**
   * @param ownerId random; tells this server's disk from that of another server or cluster
   */
  record DiskGeneration(String ownerId, long count) {
    DiskGeneration plus(long increment) {
      return new DiskGeneration(ownerId, count + increment);
    }
  }

  private static final Table<DiskGeneration> TABLE =
      new Table<>("log-server-disks", DiskGeneration.class, 0);
  private static final StoredFormat FORMAT = new StoredFormat("DCNT", 1);

  private final Path file;
  private final MetadataStore metadata;
  private final String server;
  private DiskGeneration recorded;
  private volatile boolean isStale;

  /**
   * Compares the counts, and records that this process may acknowledge entries from now on. Blocks.
   */
  public DiskCounter(Path directory, MetadataStore metadata, String server) {
    this.file = directory.resolve("disk-counter");
    this.metadata = metadata;
    this.server = server;
    recorded = updateStamp(stamp -> stamp);
    DiskGeneration stored =
        Files.exists(file) ? readStamp() : new DiskGeneration(recorded.ownerId(), 0);
    if (!stored.ownerId().equals(recorded.ownerId())) {
      throw new InvalidInputException(
          "%s holds the data of another log server or cluster than %s; restore the right disk, or empty the data directory"
              .formatted(directory, server));
    }
    isStale = stored.count() < recorded.count();
    if (isStale) {
      // The previous disk may be one count ahead of the metadata. It is stale from now on, too.
      recorded = updateStamp(stamp -> stamp.plus(2));
    }
    advanceCount();
  }

  public boolean isStale() {
    return isStale;
  }

  /** Until this call the count on the disk stays behind, so that a restart finds it stale again. */
  public void markRestored() {
    isStale = false;
  }

  /** Blocks for an fsync and a metadata write. */
  public void advanceCount() {
    if (!isStale) {
      DiskGeneration next = recorded.plus(1);
      writeStamp(next);
      recorded = updateStamp(stamp -> stamp.count() < next.count() ? next : stamp);
    }
  }

  private DiskGeneration updateStamp(UnaryOperator<DiskGeneration> update) {
    return Futures.awaitResult(
            metadata.updateEntry(
                TABLE,
                server,
                stamp ->
                    update.apply(
                        stamp.orElseGet(
                            () -> new DiskGeneration(UUID.randomUUID().toString(), 0)))))
        .value();
  }

  private DiskGeneration readStamp() {
    try {
      return Json.parse(
          FORMAT.unwrapPayload(Files.readAllBytes(file), file.toString()), DiskGeneration.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writeStamp(DiskGeneration stamp) {
    try {
      DurableFiles.replaceFile(file, FORMAT.wrapPayload(Json.toBytes(stamp)));
    } catch (IOException e) {
      throw new UnavailableException("cannot write " + file + ": " + e.getMessage(), e);
    }
  }
}
