package dev.piton.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.ErrorCode;
import dev.piton.model.Manifest;
import dev.piton.model.PitonException;
import dev.piton.model.Text;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/** Reads verified blob content from a repository. */
public final class Blobs {
  private Blobs() {}

  /**
   * Writes {@code lengthBytes} from {@code offset}, holding one chunk in memory and reading no
   * chunk outside the range.
   */
  public static void copyRange(
      Repository repository, BlobRef blob, long offset, long lengthBytes, OutputStream output)
      throws IOException {
    Objects.checkFromIndexSize(offset, lengthBytes, blob.sizeBytes());
    if (lengthBytes == 0) {
      return;
    }
    List<BlobId> chunks =
        blob.manifest() == null
            ? List.of(blob.id())
            : Manifest.decode(repository.readObject(blob.manifest())).chunks();
    long end = offset + lengthBytes;
    int firstIndex = (int) (offset / Manifest.CHUNK_BYTES);
    List<Want> wants =
        chunks.subList(firstIndex, (int) Math.ceilDiv(end, Manifest.CHUNK_BYTES)).stream()
            .<Want>map(Want.Single::new)
            .toList();
    AtomicLong position = new AtomicLong((long) firstIndex * Manifest.CHUNK_BYTES);
    try {
      Walker.fetchInOrder(
          repository,
          wants,
          chunk -> {
            byte[] content = repository.decodeContent(chunk);
            long start = position.getAndAdd(content.length);
            int from = (int) Math.max(0, offset - start);
            try {
              output.write(content, from, (int) Math.min(content.length, end - start) - from);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Returns the whole content. The caller bounds the blob's size. */
  public static byte[] readBytes(Repository repository, BlobRef blob) {
    if (blob.manifest() == null) {
      return repository.decodeContent(repository.readObject(blob.id()));
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream(Math.toIntExact(blob.sizeBytes()));
    try {
      copyRange(repository, blob, 0, blob.sizeBytes(), output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  /** As {@link #readText}, with a placeholder for a message that is redacted. */
  public static String readMessage(Repository repository, Text message) {
    try {
      return readText(repository, message);
    } catch (PitonException e) {
      if (e.getCode() != ErrorCode.REDACTED) {
        throw e;
      }
      return Redactions.MESSAGE_PLACEHOLDER;
    }
  }

  public static String readText(Repository repository, Text text) {
    return switch (text) {
      case Text.Inline inline -> inline.value();
      case Text.Stored stored -> new String(readBytes(repository, stored.blob()), UTF_8);
    };
  }
}
