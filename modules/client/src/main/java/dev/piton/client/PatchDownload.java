package dev.piton.client;

import dev.piton.model.Digest;
import dev.piton.model.PitonException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.MessageDigest;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies a patch, and requests it again if its connection fails. A later response is used only if
 * it starts with the bytes that were written, so the result is always one whole patch. Not
 * thread-safe.
 */
final class PatchDownload {
  private final OutputStream output;
  private final byte[] buffer = new byte[16 << 10];
  private long writtenBytes;
  private byte[] writtenHash = Digest.createHasher().digest();

  PatchDownload(OutputStream output) {
    this.output = output;
  }

  /** An IOException is a failure of the output. One of the node is UNAVAILABLE. */
  void copyPatch(Supplier<InputStream> request) throws IOException {
    for (int failureCount = 0; ; ) {
      long previousBytes = writtenBytes;
      IOException failure;
      try (InputStream response = request.get()) {
        failure = copyResponse(response);
      }
      if (failure == null) {
        return;
      }
      failureCount = writtenBytes > previousBytes ? 0 : failureCount + 1;
      if (failureCount > 1 || Thread.currentThread().isInterrupted()) {
        throw PitonException.unavailable(
            "the connection failed after size_bytes=" + writtenBytes + " of the patch", failure);
      }
    }
  }

  /** Returns the failure of a read, or null at the end of the patch. */
  private @Nullable IOException copyResponse(InputStream response) throws IOException {
    MessageDigest hasher = Digest.createHasher();
    MessageDigest prefixHasher = Digest.createHasher();
    long remainingBytes = writtenBytes;
    while (true) {
      int byteCount;
      try {
        byteCount =
            response.read(
                buffer,
                0,
                remainingBytes > 0 ? (int) Math.min(remainingBytes, buffer.length) : buffer.length);
      } catch (IOException e) {
        writtenHash = remainingBytes == 0 ? hasher.digest() : writtenHash;
        return e;
      }
      if (byteCount < 0) {
        checkSamePatch(remainingBytes == 0);
        return null;
      }
      hasher.update(buffer, 0, byteCount);
      if (remainingBytes == 0) {
        output.write(buffer, 0, byteCount);
        writtenBytes += byteCount;
      } else {
        prefixHasher.update(buffer, 0, byteCount);
        remainingBytes -= byteCount;
        checkSamePatch(
            remainingBytes > 0 || MessageDigest.isEqual(prefixHasher.digest(), writtenHash));
      }
    }
  }

  private void checkSamePatch(boolean isSame) {
    if (!isSame) {
      throw PitonException.unavailable(
          "the connection failed after size_bytes="
              + writtenBytes
              + " of the patch, which has changed since");
    }
  }
}
