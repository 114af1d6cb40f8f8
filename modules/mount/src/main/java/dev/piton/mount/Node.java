package dev.piton.mount;

import dev.piton.model.BlobId;
import dev.piton.model.BlobRef;
import dev.piton.model.Digest;
import dev.piton.model.FileMode;
import dev.piton.model.ManifestId;
import dev.piton.model.MountStamp;
import dev.piton.model.PathHash;
import dev.piton.model.TreeId;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What an inode stands for. It never changes, so the kernel may cache all of it forever.
 *
 * <p>Views share the node of a file, and so its pages. The path is part of its identity, since
 * overlayfs treats two names of one inode as one file. A directory has a single parent, as the
 * kernel requires.
 *
 * @param content the id of a tree or of a blob
 * @param secondContent the tree that a delta directory lies over, or the manifest of a large blob
 * @param sizeBytes for a directory, the cost of fetching it all; see {@link Prefetcher}
 * @param parentId for a file, the directory in which it was last looked up, which may be forgotten
 */
record Node(
    Type type,
    PathHash path,
    Digest content,
    @Nullable Digest secondContent,
    long sizeBytes,
    long parentId) {
  static final long ROOT_ID = 1;

  /** The ZIP format cannot store a time before 1980, in any time zone. */
  private static final long MIN_MODIFIED_SECONDS =
      Instant.parse("1981-01-01T00:00:00Z").getEpochSecond();

  private static final long MAX_MODIFIED_SECONDS =
      Instant.parse("2020-01-01T00:00:00Z").getEpochSecond();

  /** The order is stored in the {@link NodeTable}. */
  enum Type {
    DIRECTORY(0040755, FileMode.DIRECTORY),
    FILE(0100644, FileMode.FILE),
    EXECUTABLE(0100755, FileMode.EXECUTABLE),
    SYMLINK(0120777, FileMode.SYMLINK),
    /** The character device 0:0, with which a layer hides a name of the layers below it. */
    WHITEOUT(0020000, FileMode.FILE);

    final int unixMode;
    private final FileMode fileMode;

    Type(int unixMode, FileMode fileMode) {
      this.unixMode = unixMode;
      this.fileMode = fileMode;
    }
  }

  boolean isDirectory() {
    return type == Type.DIRECTORY;
  }

  TreeId getTree() {
    return new TreeId(content);
  }

  /** Returns null unless this directory lists only its differences from that tree. */
  @Nullable TreeId findBaseTree() {
    return secondContent == null ? null : new TreeId(secondContent);
  }

  BlobRef getBlob() {
    return new BlobRef(
        new BlobId(content),
        sizeBytes,
        secondContent == null ? null : new ManifestId(secondContent));
  }

  /** Unlike a node id, it survives the inode's eviction. */
  long getInodeNumber() {
    return MountStamp.computeInode(path, content);
  }

  /** A hash of the content, since tools identify a file's version by its size and this time. */
  long getModifiedSeconds() {
    return MIN_MODIFIED_SECONDS
        + Math.floorMod(content.word3(), MAX_MODIFIED_SECONDS - MIN_MODIFIED_SECONDS);
  }

  long getChangedNanos() {
    return MountStamp.computeNanos(type.fileMode, content);
  }

  boolean hasSameIdentity(Node other) {
    return type == other.type
        && path.high() == other.path.high()
        && path.low() == other.path.low()
        && content.equals(other.content)
        && Objects.equals(secondContent, other.secondContent)
        && (!isDirectory() || parentId == other.parentId);
  }

  int hashIdentity() {
    long hash = path.low() + content.word2() + (secondContent == null ? 0 : secondContent.word3());
    return Long.hashCode(hash + (isDirectory() ? parentId * 0x9e3779b97f4a7c15L : 0));
  }
}
