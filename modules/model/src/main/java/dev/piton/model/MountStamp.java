package dev.piton.model;

/**
 * The status change time that a mount shows for what a job has not changed: a hash of the content,
 * as a time in the 1970s. No system call sets that time, and overlayfs gives the current one to a
 * changed file and to every directory above it. So a directory that has its tree's stamp holds
 * exactly that tree.
 */
public final class MountStamp {
  private static final int HASH_BITS = 58;

  /** overlayfs keeps the number of a layer in these top bits of an inode number. */
  private static final int LAYER_BITS = 4;

  private MountStamp() {}

  /** Returns the inode number in a mount. A file keeps it through a rename and an edit in place. */
  public static long computeInode(PathHash path, Digest content) {
    return (path.high() + content.word1()) >>> LAYER_BITS | 2;
  }

  /** Returns the result of {@link #computeInode} for the {@code inode} that a job sees. */
  public static long removeLayerBits(long inode) {
    return inode << LAYER_BITS >>> LAYER_BITS;
  }

  /** Returns nanoseconds since the epoch. {@code content} is the id of a blob or of a tree. */
  public static long computeNanos(FileMode mode, Digest content) {
    return (content.word0() >>> (Long.SIZE - HASH_BITS)) ^ mode.getCode();
  }

  /** Returns whether {@code changedNanos} is the stamp of {@code value}. */
  public static boolean matchesValue(long changedNanos, TreeValue value) {
    return switch (value) {
      case TreeValue.File file ->
          changedNanos == computeNanos(file.mode(), file.blob().id().digest());
      case TreeValue.Directory directory ->
          changedNanos == computeNanos(FileMode.DIRECTORY, directory.id().digest());
      case TreeValue.Submodule _ ->
          changedNanos == computeNanos(FileMode.DIRECTORY, Tree.EMPTY_ID.digest());
    };
  }
}
