package dev.piton.model;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Cuts content into objects, holding at most two chunks in memory. */
public final class BlobWriter {
  private BlobWriter() {}

  /** Passes the blob's single object, or its chunks and then its manifest, to {@code sink}. */
  public static BlobRef writeBlob(InputStream content, Consumer<StoredObject> sink)
      throws IOException {
    byte[] chunk = content.readNBytes(Manifest.CHUNK_BYTES);
    byte[] nextChunk =
        chunk.length < Manifest.CHUNK_BYTES
            ? new byte[0]
            : content.readNBytes(Manifest.CHUNK_BYTES);
    if (nextChunk.length == 0) {
      return BlobRef.of(writeChunk(chunk, sink));
    }
    MessageDigest hasher = Digest.createHasher();
    List<BlobId> chunks = new ArrayList<>();
    long sizeBytes = 0;
    while (chunk.length > 0) {
      sizeBytes += chunk.length;
      Limits.checkLimit("blob size_bytes", sizeBytes, Limits.MAX_BLOB_BYTES);
      hasher.update(chunk);
      chunks.add((BlobId) writeChunk(chunk, sink).id());
      chunk = nextChunk;
      nextChunk = content.readNBytes(Manifest.CHUNK_BYTES);
    }
    BlobId id = new BlobId(Digest.fromBytes(hasher.digest(), 0));
    StoredObject manifest = new Manifest(id, sizeBytes, chunks).toObject();
    sink.accept(manifest);
    return new BlobRef(id, sizeBytes, (ManifestId) manifest.id());
  }

  public static BlobRef writeBlob(byte[] content, Consumer<StoredObject> sink) {
    if (content.length <= Manifest.CHUNK_BYTES) {
      return BlobRef.of(writeChunk(content, sink));
    }
    try {
      return writeBlob(new ByteArrayInputStream(content), sink);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static StoredObject writeChunk(byte[] content, Consumer<StoredObject> sink) {
    StoredObject object = StoredObject.create(ObjectKind.BLOB, content);
    sink.accept(object);
    return object;
  }
}
