package dev.piton.workspace.files;

import dev.piton.model.Digest;
import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/** Hashes files on disk. */
public final class FileDigests {
  private static final int MAX_READ_BYTES = 256 << 10;

  /** The digest and the size of the same bytes. */
  public record Content(Digest digest, long sizeBytes) {}

  private FileDigests() {}

  /** Returns null if the file cannot be read. */
  static @Nullable Digest findDigest(
      DirectoryCursor cursor, RepositoryPath path, FileStatus status) {
    try {
      Directory parent = cursor.findParent(path);
      return parent == null ? null : computeDigest(parent, path.getName(), status).digest();
    } catch (SystemCallException _) {
      return null;
    }
  }

  /** Hashes the regular file or symlink {@code name}, whose status is {@code status}. */
  public static Content computeDigest(Directory directory, String name, FileStatus status) {
    if (status.getFileMode() == FileMode.SYMLINK) {
      byte[] target = directory.readSymlink(name);
      return new Content(Digest.compute(target), target.length);
    }
    MessageDigest hasher = Digest.createHasher();
    byte[] buffer = new byte[(int) Math.min(status.sizeBytes() + 1, MAX_READ_BYTES)];
    long sizeBytes = 0;
    try (OpenFile file = directory.openFile(name)) {
      for (int byteCount; (byteCount = file.read(buffer, 0, buffer.length)) > 0; ) {
        if (Thread.currentThread().isInterrupted()) {
          throw new SystemCallException("read", directory.describeChild(name), Errno.EINTR);
        }
        hasher.update(buffer, 0, byteCount);
        sizeBytes += byteCount;
        if (byteCount < buffer.length && sizeBytes == status.sizeBytes()) {
          break;
        }
      }
    }
    return new Content(Digest.fromBytes(hasher.digest(), 0), sizeBytes);
  }
}
