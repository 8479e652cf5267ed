package dev.baton.ingest.decode;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.baton.block.BlockBuilder;
import dev.baton.block.BlockLimitException;
import dev.baton.common.Secrets;
import dev.baton.log.Batch;
import dev.baton.log.BatchId;

/** Turns requests into batches, and keeps its buffers between them. Not thread-safe. */
public final class BatchEncoder implements AutoCloseable {
  private static final Hasher128 HASHER = Hashing.xxh3_128();

  private final BlockBuilder builder = new BlockBuilder();
  private final Decompressor decompressor;
  private final OutputBuffer transcodedBody;
  private final long maxBuilderBytes;
  private final int maxRetainedBytes;
  private final String uniqueIdPrefix = Secrets.generateSecret();
  private long uniqueIdCount;

  /**
   * The encoder refuses larger bodies, and its memory is a small multiple of {@code maxBodyBytes}.
   */
  public BatchEncoder(int maxBodyBytes) {
    decompressor = new Decompressor(maxBodyBytes);
    transcodedBody = new OutputBuffer("the decoded body", maxBodyBytes + maxBodyBytes / 2);
    maxBuilderBytes = Math.min(5L * maxBodyBytes, Runtime.getRuntime().maxMemory() / 3);
    maxRetainedBytes = Math.clamp(maxBodyBytes / 2, 4 << 20, 24 << 20);
  }

  /** Throws {@link InvalidInputException} or {@link SizeLimitException} for a refused request. */
  public Batch encodeBatch(Submission request) {
    try {
      Slice body = decompressor.decompressBody(request.body(), request.compression());
      EventSink sink =
          new EventSink(builder, transcodedBody, maxBuilderBytes, request.arrivalTimeMs());
      request.decoder().decodeBody(body, sink);
      boolean isRepeatable = sink.isSelfIdentifying() || !request.idempotencyKey().isEmpty();
      BatchId id =
          isRepeatable ? computeId(request, body) : hashText(uniqueIdPrefix + uniqueIdCount++);
      releaseBuffers();
      return new Batch(id, request.environmentId(), builder.rowCount(), builder.build());
    } catch (RuntimeException e) {
      releaseBuffers();
      builder.reset();
      throw e instanceof BlockLimitException
          ? new SizeLimitException(String.valueOf(e.getMessage()))
          : e;
    }
  }

  @Override
  public void close() {
    decompressor.close();
  }

  private void releaseBuffers() {
    decompressor.releaseOutput(maxRetainedBytes);
    transcodedBody.clearAndTrim(maxRetainedBytes);
  }

  private static BatchId computeId(Submission request, Slice body) {
    HashValue128 bodyHash = HASHER.hashBytesTo128Bits(body.array(), body.offset(), body.length());
    // The key comes from a header, so it has no line break.
    return hashText(
        request.environmentId()
            + "\n"
            + bodyHash.getMostSignificantBits()
            + "\n"
            + bodyHash.getLeastSignificantBits()
            + "\n"
            + request.idempotencyKey()
            + "\n"
            + request.decoder().getIdentity());
  }

  private static BatchId hashText(String text) {
    HashValue128 hash = HASHER.hashBytesTo128Bits(text.getBytes(UTF_8));
    return new BatchId(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }
}
