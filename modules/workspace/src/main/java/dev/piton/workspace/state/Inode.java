package dev.piton.workspace.state;

import dev.piton.model.MountStamp;
import dev.piton.workspace.files.FileStatus;

/**
 * Identifies a file across renames, edits in place and reboots. File systems reuse a number at
 * once, so it identifies a file only together with the birth time.
 *
 * @param createdNanos 0 if it is unknown
 */
public record Inode(long number, long createdNanos) {
  public static final Inode UNKNOWN = new Inode(0, 0);

  public static Inode of(FileStatus status) {
    return new Inode(MountStamp.removeLayerBits(status.inode()), status.createdNanos());
  }
}
