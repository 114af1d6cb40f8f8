package dev.piton.git;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.Caller;
import dev.piton.api.Repository;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.BlobWriter;
import dev.piton.model.Digest;
import dev.piton.model.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;

/**
 * Copies Git blobs, and skips the recently copied ones that moves and reverts repeat. Thread-safe.
 */
final class BlobImporter {
  private static final int MAX_REMEMBERED_BLOB_COUNT = 200_000;
  private static final int MAX_CONCURRENT_STREAM_COUNT = 4;

  private final GitSource git;
  private final Repository repository;
  private final Caller caller;
  private final ObjectUploader uploader;
  private final LongAdder contentBytes;
  private final Semaphore streamPermits = new Semaphore(MAX_CONCURRENT_STREAM_COUNT);
  private final Cache<ObjectId, BlobRef> copiedBlobs =
      Caffeine.newBuilder().maximumSize(MAX_REMEMBERED_BLOB_COUNT).build();

  /** {@code contentBytes} counts the uncompressed bytes that were copied. */
  BlobImporter(
      GitSource git,
      Repository repository,
      Caller caller,
      ObjectUploader uploader,
      LongAdder contentBytes) {
    this.git = git;
    this.repository = repository;
    this.caller = caller;
    this.uploader = uploader;
    this.contentBytes = contentBytes;
  }

  /** The blob is durable after the uploader's next flush. */
  BlobRef importBlob(ObjectId id) throws IOException {
    BlobRef blob = copiedBlobs.getIfPresent(id);
    if (blob == null) {
      ObjectLoader loader = git.openBlob(id);
      Limits.checkLimit("blob size_bytes", loader.getSize(), Limits.MAX_BLOB_BYTES);
      blob =
          loader.getSize() <= Limits.MAX_OBJECT_BYTES
              ? BlobWriter.writeBlob(
                  loader.getCachedBytes(Limits.MAX_OBJECT_BYTES), uploader::addObject)
              : streamLargeBlob(loader);
      contentBytes.add(blob.sizeBytes());
      // Published only now, so that a flush after any cache hit covers the blob.
      copiedBlobs.put(id, blob);
    }
    return blob;
  }

  /** Reads the blob twice, because an upload states its id first. */
  private BlobRef streamLargeBlob(ObjectLoader loader) throws IOException {
    MessageDigest hasher = Digest.createHasher();
    try (InputStream content = new DigestInputStream(loader.openStream(), hasher)) {
      content.transferTo(OutputStream.nullOutputStream());
    }
    BlobId id = new BlobId(Digest.fromBytes(hasher.digest(), 0));
    streamPermits.acquireUninterruptibly();
    try {
      return Retries.sendRequest(() -> {
        try (InputStream content = loader.openStream()) {
          return repository.putBlob(caller, id, content);
        }
      });
    } finally {
      streamPermits.release();
    }
  }
}
