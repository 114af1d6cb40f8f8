package dev.piton.workspace.files;

import dev.piton.model.Digest;
import dev.piton.model.RepositoryPath;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * What decides who may use a directory, and what its new files inherit.
 *
 * @param attributes the digest of the flags, the project and the extended attributes, which include
 *     the access control lists
 */
public record DirectoryAccess(int ownerId, int groupId, int permissions, Digest attributes) {
  private static final int SET_GROUP_ID = 02000;

  /** A hash index, extents and inline data, which depend only on a directory's size. */
  private static final int FS_LAYOUT_FLAGS = 0x1000 | 0x80000 | 0x10000000;

  /** Modifies {@code attributes}, a result of {@link Directory#readAttributes}. */
  static DirectoryAccess of(FileStatus status, byte[] attributes) {
    ByteBuffer buffer = ByteBuffer.wrap(attributes).order(ByteOrder.LITTLE_ENDIAN);
    buffer.putInt(0, buffer.getInt(0) & ~FS_LAYOUT_FLAGS);
    return new DirectoryAccess(
        status.ownerId(), status.groupId(), status.getPermissions(), Digest.compute(attributes));
  }

  /** Returns those of {@code paths} below {@code root} that are directories. */
  public static Map<RepositoryPath, DirectoryAccess> readAll(
      Directory root, Collection<RepositoryPath> paths) {
    Map<RepositoryPath, DirectoryAccess> accesses = new HashMap<>();
    try (FilePipeline pipeline = root.openPipeline()) {
      for (RepositoryPath path : paths) {
        MemoryCharge.addFile(path);
        pipeline.readAccess(path, access -> accesses.put(path, access));
      }
      pipeline.flush();
    }
    return accesses;
  }

  public boolean equalsExceptPermissions(DirectoryAccess other) {
    return ownerId == other.ownerId
        && groupId == other.groupId
        && attributes.equals(other.attributes);
  }

  /** Returns whether a new file gets the same access in either directory. */
  public boolean hasSameInheritance(DirectoryAccess other) {
    return groupId == other.groupId
        && (permissions & SET_GROUP_ID) == (other.permissions & SET_GROUP_ID)
        && attributes.equals(other.attributes);
  }
}
