package dev.baton.block;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * zstd with pooled native contexts, of which there are as many as concurrent calls. Thread-safe.
 */
final class Compression {
  private static final int LEVEL = 1;
  private static final Deque<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedDeque<>();
  private static final Deque<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedDeque<>();

  private Compression() {}

  /**
   * Appends the first {@code length} bytes of {@code source} as one frame, and returns its length.
   */
  static int compressBytes(byte[] source, int length, ByteWriter output) {
    ZstdCompressCtx pooled = COMPRESSORS.pollFirst();
    ZstdCompressCtx context = pooled != null ? pooled : new ZstdCompressCtx().setLevel(LEVEL);
    try {
      int bound = (int) Zstd.compressBound(length);
      int compressedLength =
          context.compressByteArray(
              output.reserveBytes(bound), output.size(), bound, source, 0, length);

      output.setSize(output.size() + compressedLength);
      return compressedLength;
    } finally {
      COMPRESSORS.addFirst(context);
    }
  }

  /** Decompresses one or more frames whose checksum the caller has verified. */
  static byte[] decompressBytes(byte[] source, int offset, int length, int uncompressedLength) {
    ZstdDecompressCtx pooled = DECOMPRESSORS.pollFirst();
    ZstdDecompressCtx context = pooled != null ? pooled : new ZstdDecompressCtx();
    try {
      byte[] target = new byte[uncompressedLength];
      context.decompressByteArray(target, 0, uncompressedLength, source, offset, length);
      return target;
    } finally {
      DECOMPRESSORS.addFirst(context);
    }
  }
}
