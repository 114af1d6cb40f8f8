package dev.piton.workspace.files;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import dev.piton.model.FileMode;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code statx}, whose layout is the same on every architecture.
 *
 * @param createdNanos the birth time; 0 if the file system stores none, or a launcher of 0.6.0 sent
 *     it
 * @param mayBeMapped whether it is a file on tmpfs that may have been accessed since its last
 *     write. A write through a memory mapping then sets no time. A read changes this, so it is no
 *     part of equality
 */
public record FileStatus(
    int mode,
    int ownerId,
    int groupId,
    long device,
    long inode,
    long sizeBytes,
    long modifiedNanos,
    long changedNanos,
    long createdNanos,
    boolean isMountRoot,
    boolean mayBeMapped) {
  static final int STRUCT_BYTES = 256;
  private static final int BIRTH_TIME_FIELD = 0x800;
  static final int BASIC_FIELDS = 0x7ff | BIRTH_TIME_FIELD;
  private static final long ATTRIBUTE_MOUNT_ROOT = 0x2000;
  private static final int TYPE_MASK = 0170000;
  private static final int JOB_FLAG_MOUNT_ROOT = 1;
  private static final int JOB_FLAG_BIRTH_TIME = 2;
  private static final int JOB_FLAG_MAY_BE_MAPPED = 4;

  /** {@code directory} holds the file. */
  static FileStatus readFrom(MemorySegment struct, NativeDirectory directory) {
    int mode = struct.get(JAVA_SHORT, 28) & 0xffff;
    // Only a file system without a block device has the major number 0.
    boolean mayBeMapped =
        (mode & TYPE_MASK) == 0100000
            && struct.get(JAVA_INT, 136) == 0
            && directory.mayBeMapped(
                struct.get(JAVA_LONG, 136), readTime(struct, 64) > readTime(struct, 112));
    return new FileStatus(
        mode,
        struct.get(JAVA_INT, 20),
        struct.get(JAVA_INT, 24),
        struct.get(JAVA_LONG, 136),
        struct.get(JAVA_LONG, 32),
        struct.get(JAVA_LONG, 40),
        readTime(struct, 112),
        readTime(struct, 96),
        (struct.get(JAVA_INT, 0) & BIRTH_TIME_FIELD) == 0 ? 0 : readTime(struct, 80),
        (struct.get(JAVA_LONG, 8) & ATTRIBUTE_MOUNT_ROOT) != 0,
        mayBeMapped);
  }

  /** Reads the form in which a job's process sends a status. */
  static FileStatus readFrom(ByteBuffer data) {
    int mode = data.getShort() & 0xffff;
    int flags = data.getShort();
    return new FileStatus(
        mode,
        data.getInt(),
        data.getInt(),
        data.getLong(),
        data.getLong(),
        data.getLong(),
        data.getLong(),
        data.getLong(),
        (flags & JOB_FLAG_BIRTH_TIME) == 0 ? 0 : data.getLong(),
        (flags & JOB_FLAG_MOUNT_ROOT) != 0,
        (flags & JOB_FLAG_MAY_BE_MAPPED) != 0);
  }

  private static long readTime(MemorySegment struct, long offset) {
    return struct.get(JAVA_LONG, offset) * 1_000_000_000 + struct.get(JAVA_INT, offset + 8);
  }

  public boolean isDirectory() {
    return (mode & TYPE_MASK) == 0040000;
  }

  public int getPermissions() {
    return mode & 07777;
  }

  /** Returns the mode that a tree would record, or null for a socket, a pipe or a device. */
  public @Nullable FileMode getFileMode() {
    return switch (mode & TYPE_MASK) {
      case 0040000 -> FileMode.DIRECTORY;
      case 0120000 -> FileMode.SYMLINK;
      case 0100000 -> (mode & 0100) != 0 ? FileMode.EXECUTABLE : FileMode.FILE;
      default -> null;
    };
  }

  /** Returns whether this is the file that had {@code earlier}, at most linked or renamed since. */
  public boolean isSameContent(@Nullable FileStatus earlier) {
    return earlier != null
        && isSameInode(earlier)
        && mode == earlier.mode
        && sizeBytes == earlier.sizeBytes
        && modifiedNanos == earlier.modifiedNanos;
  }

  /** Returns a positive hash, which {@code launcher/compare.c} computes too. */
  public long computeFingerprint(long seed) {
    return (mixValue(hashContentStatus(seed), changedNanos) >>> 1) | 1;
  }

  /** Omits the change time, so a link or a rename keeps the result. */
  public long hashContentStatus(long seed) {
    return mixValue(mixValue(mixValue(mixValue(seed, inode), sizeBytes), mode), modifiedNanos);
  }

  /** Returns a hash of the inode as the child {@code name}. A sum of such hashes is one too. */
  public long hashInode(String name) {
    byte[] bytes = FileNames.encodeName(name);
    return mixValue(
        mixValue(ExpectedChildren.hashName(bytes, 0, bytes.length), inode), createdNanos);
  }

  // The finalizer of SplitMix64.
  static long mixValue(long hash, long value) {
    long mixed = hash + value;
    mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }

  public boolean isSameInode(@Nullable FileStatus other) {
    return other != null && device == other.device && inode == other.inode;
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof FileStatus other
        && isSameContent(other)
        && ownerId == other.ownerId
        && groupId == other.groupId
        && changedNanos == other.changedNanos
        && createdNanos == other.createdNanos
        && isMountRoot == other.isMountRoot;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(computeFingerprint(device));
  }
}
