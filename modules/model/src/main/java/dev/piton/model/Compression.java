package dev.piton.model;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * zstd with pooled contexts, since creating a context costs more than coding a small object. A
 * context is held only across a native call, so each pool is bounded by the number of platform
 * threads.
 */
final class Compression {
  private static final Queue<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedQueue<>();
  private static final Queue<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedQueue<>();

  private Compression() {}

  static byte[] compress(byte[] content) {
    ZstdCompressCtx context =
        Objects.requireNonNullElseGet(COMPRESSORS.poll(), ZstdCompressCtx::new);
    try {
      return context.compress(content);
    } finally {
      COMPRESSORS.add(context);
    }
  }

  /** Fills {@code sizeBytes} of {@code output}, so a frame cannot expand past its stated size. */
  static void decompress(
      byte[] source, int offset, int length, byte[] output, int outputOffset, int sizeBytes) {
    ZstdDecompressCtx context =
        Objects.requireNonNullElseGet(DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
    try {
      int actualBytes =
          context.decompressByteArray(output, outputOffset, sizeBytes, source, offset, length);
      Decoder.check(actualBytes == sizeBytes, "a zstd frame is shorter than its stated size");
    } catch (ZstdException e) {
      throw new CorruptDataException("invalid zstd frame: " + e.getMessage(), e);
    } finally {
      DECOMPRESSORS.add(context);
    }
  }
}
