package dev.baton.metadata.client;

import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.Zstd;
import dev.baton.common.DurableFiles;
import dev.baton.common.StoredFormat;
import dev.baton.metadata.protocol.MetadataProtocol;
import dev.baton.metadata.protocol.TableChanges;
import dev.baton.transport.rpc.Codec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A {@link MetadataImage} on disk. The file {@code image} has all pages of some moment, and {@code
 * changes} those that changed since, so frequent updates stay small. Each is a {@link StoredFormat}
 * envelope around zstd-compressed CBOR. One thread at a time may use it.
 */
public final class ImageDirectory {
  private static final StoredFormat FORMAT = new StoredFormat("BIMG", 1);
  private static final Codec<Part> CODEC = MetadataProtocol.createCodec(Part.class);
  private static final int COMPRESSION_LEVEL = 1;
  private static final int MIN_COMPACTED_BYTES = 256 << 10;
  private static final int IMAGE_BYTES_PER_CHANGE_BYTE = 16;

  /** The content of a file. The random {@code imageId} ties the changes to their image. */
  record Part(long imageId, TableChanges changes) {}

  private record WrittenImage(long imageId, long zxid, int byteCount) {}

  private final Path imageFile;
  private final Path changesFile;
  private @Nullable WrittenImage written;

  public ImageDirectory(Path directory) {
    imageFile = directory.resolve("image");
    changesFile = directory.resolve("changes");
  }

  /**
   * Returns the stored image, which is empty if there is none, or throws {@code
   * CorruptDataException}.
   */
  public MetadataImage readImage() throws IOException {
    if (!Files.exists(imageFile)) {
      return MetadataImage.EMPTY;
    }
    Part whole = readPart(imageFile);
    MetadataImage image = MetadataImage.EMPTY.applyChanges(whole.changes());
    Part later = Files.exists(changesFile) ? readPart(changesFile) : whole;
    return later.imageId() == whole.imageId() ? image.applyChanges(later.changes()) : image;
  }

  /** Stores {@code image} durably. It must continue the one of the previous call. */
  public void writeImage(MetadataImage image) throws IOException {
    if (written != null) {
      byte[] changes =
          encodePart(new Part(written.imageId(), image.collectChangesAfter(written.zxid())));
      if (changes.length
          < MIN_COMPACTED_BYTES + written.byteCount() / IMAGE_BYTES_PER_CHANGE_BYTE) {
        DurableFiles.replaceFile(changesFile, changes);
        return;
      }
    }
    written = null;
    long imageId = Transaction.generateVersion();
    byte[] whole =
        encodePart(new Part(imageId, image.collectChangesAfter(MetadataImage.EMPTY.zxid())));
    Path directory =
        Files.createDirectories(requireNonNull(imageFile.toAbsolutePath().getParent()));
    DurableFiles.syncPath(requireNonNull(directory.getParent()));
    DurableFiles.replaceFile(imageFile, whole);
    written = new WrittenImage(imageId, image.zxid(), whole.length);
  }

  private static byte[] encodePart(Part part) {
    return FORMAT.wrapPayload(Zstd.compress(CODEC.encoder().apply(part), COMPRESSION_LEVEL));
  }

  private static Part readPart(Path file) throws IOException {
    return CODEC
        .decoder()
        .apply(Zstd.decompress(FORMAT.unwrapPayload(Files.readAllBytes(file), file.toString())));
  }
}
