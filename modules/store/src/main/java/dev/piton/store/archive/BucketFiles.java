package dev.piton.store.archive;

import dev.piton.bucket.Bucket;
import dev.piton.bucket.UnreadableObjectException;
import dev.piton.model.CorruptDataException;
import dev.piton.model.Digest;
import dev.piton.store.storage.CheckpointFiles;
import dev.piton.store.storage.SealedFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;

/** Immutable files, each under a prefix and its SHA-256. */
public record BucketFiles(Bucket bucket, String prefix) {
  static final String PACKS_DIRECTORY = "files";

  /** The packs and their indexes, which histories and stores share, and nothing deletes. */
  public BucketFiles(Bucket bucket) {
    this(bucket, PACKS_DIRECTORY + "/");
  }

  public String getKey(SealedFile file) {
    return prefix + file.sha256();
  }

  public boolean hasFile(SealedFile file) throws IOException {
    try {
      return bucket.findSize(getKey(file)).orElse(-1) == file.sizeBytes();
    } catch (UnreadableObjectException _) {
      return false;
    }
  }

  /** Damage must not reach the bucket, where it would replace an intact copy. */
  public void uploadFile(SealedFile file, Path directory) throws IOException {
    CheckpointFiles.verifyFile(file.name(), directory.resolve(file.name()));
    bucket.writeFile(getKey(file), directory.resolve(file.name()));
  }

  /** Throws {@link CorruptDataException} unless the bucket returns the file. */
  public void verifyFile(SealedFile file) throws IOException {
    VerifiedReads.readObject(getKey(file), () -> copyFile(file, OutputStream.nullOutputStream()));
  }

  /** As {@link #verifyFile}, and writes the content to {@code target}. */
  public void downloadFile(SealedFile file, Path target) throws IOException {
    VerifiedReads.readObject(
        getKey(file),
        () -> {
          try (OutputStream output = Files.newOutputStream(target)) {
            return copyFile(file, output);
          }
        });
  }

  private long copyFile(SealedFile file, OutputStream output) throws IOException {
    MessageDigest hasher = Digest.createHasher();
    long sizeBytes;
    try (InputStream input = new DigestInputStream(bucket.openObject(getKey(file)), hasher)) {
      sizeBytes = input.transferTo(output);
    }
    if (!Digest.fromBytes(hasher.digest(), 0).equals(file.sha256())) {
      throw new CorruptDataException("the bucket has other bytes under key=" + getKey(file));
    }
    return sizeBytes;
  }
}
