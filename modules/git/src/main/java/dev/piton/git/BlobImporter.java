package dev.piton.git;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.piton.api.Caller;
import dev.piton.api.Repository;
import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.BlobWriter;
import dev.piton.model.Digest;
import dev.piton.model.FileMode;
import dev.piton.model.GitCommitId;
import dev.piton.model.Limits;
import dev.piton.model.TreeValue;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.util.RawParseUtils;
import org.jspecify.annotations.Nullable;

/**
 * Copies Git blobs, and skips the recently copied ones that moves and reverts repeat. Thread-safe.
 */
final class BlobImporter {
  private static final int MAX_REMEMBERED_BLOB_COUNT = 200_000;
  private static final int MAX_CONCURRENT_STREAM_COUNT = 4;
  private static final int MAX_LFS_POINTER_BYTES = 1024;
  private static final byte[] LFS_POINTER_PREFIX =
      "version https://git-lfs.github.com/spec/".getBytes(US_ASCII);

  record ImportedFile(TreeValue value, boolean isLfsPointer) {}

  private record CopiedBlob(BlobRef reference, boolean isLfsPointer) {}

  private final GitSource git;
  private final Repository repository;
  private final Caller caller;
  private final ObjectUploader uploader;
  private final LongAdder contentBytes;
  private final Semaphore streamPermits = new Semaphore(MAX_CONCURRENT_STREAM_COUNT);
  private final Cache<ObjectId, CopiedBlob> copiedBlobs =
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

  long getContentBytes() {
    return contentBytes.sum();
  }

  /** The file's content is durable after the uploader's next flush. */
  ImportedFile importFile(GitFile file) throws IOException {
    if (file.mode() == FileMode.SUBMODULE) {
      return new ImportedFile(new TreeValue.Submodule(new GitCommitId(file.id().name())), false);
    }
    CopiedBlob blob = copiedBlobs.getIfPresent(file.id());
    if (blob == null) {
      blob = copyBlob(git.openBlob(file.id()));
      contentBytes.add(blob.reference().sizeBytes());
      // Published only now, so that a flush after any cache hit covers the blob.
      copiedBlobs.put(file.id(), blob);
    }
    return new ImportedFile(new TreeValue.File(file.mode(), blob.reference()), blob.isLfsPointer());
  }

  /** Returns whether both are absent, or have the same mode and content. Uploads nothing. */
  boolean isSameFile(@Nullable TreeValue mainFile, @Nullable GitFile gitFile) throws IOException {
    if (mainFile == null || gitFile == null || mainFile.mode() != gitFile.mode()) {
      return mainFile == null && gitFile == null;
    }
    if (!(mainFile instanceof TreeValue.File file)) {
      return mainFile.equals(importFile(gitFile).value());
    }
    CopiedBlob blob = copiedBlobs.getIfPresent(gitFile.id());
    return file.blob()
        .id()
        .equals(blob != null ? blob.reference().id() : computeId(git.openBlob(gitFile.id())));
  }

  /** Copies any object as a blob, which is durable after the uploader's next flush. */
  BlobRef copyObject(ObjectLoader loader) throws IOException {
    return copyBlob(loader).reference();
  }

  /** As {@link #copyObject}. */
  BlobRef copyBytes(byte[] content) throws IOException {
    return copyObject(new ObjectLoader.SmallObject(Constants.OBJ_BLOB, content));
  }

  private CopiedBlob copyBlob(ObjectLoader loader) throws IOException {
    Limits.checkLimit("blob size_bytes", loader.getSize(), Limits.MAX_BLOB_BYTES);
    if (loader.getSize() > Limits.MAX_OBJECT_BYTES) {
      return new CopiedBlob(streamLargeBlob(loader), false);
    }
    byte[] content = loader.getCachedBytes(Limits.MAX_OBJECT_BYTES);
    return new CopiedBlob(
        BlobWriter.writeBlob(content, uploader::addObject),
        content.length <= MAX_LFS_POINTER_BYTES
            && RawParseUtils.match(content, 0, LFS_POINTER_PREFIX) >= 0);
  }

  /** Reads the blob twice, because an upload states its id first. */
  private BlobRef streamLargeBlob(ObjectLoader loader) throws IOException {
    BlobId id = computeId(loader);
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

  private static BlobId computeId(ObjectLoader loader) throws IOException {
    MessageDigest hasher = Digest.createHasher();
    try (InputStream content = new DigestInputStream(loader.openStream(), hasher)) {
      content.transferTo(OutputStream.nullOutputStream());
    }
    return new BlobId(Digest.fromBytes(hasher.digest(), 0));
  }
}
