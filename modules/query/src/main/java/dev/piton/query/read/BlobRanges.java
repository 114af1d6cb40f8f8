package dev.piton.query.read;

import dev.piton.api.Blobs;
import dev.piton.api.Repository;
import dev.piton.model.BlobRef;
import dev.piton.query.text.Lines;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Reads parts of large blobs. */
public final class BlobRanges {
  private BlobRanges() {}

  /** Returns up to {@code maxBytes} from {@code offset}. */
  public static byte[] readRange(Repository repository, BlobRef blob, long offset, int maxBytes) {
    int lengthBytes = (int) Math.min(maxBytes, blob.sizeBytes() - offset);
    ByteArrayOutputStream output = new ByteArrayOutputStream(lengthBytes);
    try {
      Blobs.copyRange(repository, blob, offset, lengthBytes, output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  /** Reads only the first chunk. */
  public static boolean isBinary(Repository repository, BlobRef blob) {
    return Lines.isBinary(readRange(repository, blob, 0, Lines.BINARY_PROBE_BYTES));
  }
}
