package dev.piton.workspace.scan;

import dev.piton.model.MountStamp;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.Inode;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a skipped file is the inode that the index has for a missing one. Not
 * thread-safe.
 */
final class RecordedInodes {
  /** overlayfs may keep the number of a layer above these bits. */
  private static final long NUMBER_MASK = (1L << 48) - 1;

  private final LockedWorkspace workspace;
  private final FileStatus stateStatus;

  /**
   * An inode that was born earlier is of the original of a copied workspace, or of a lower layer.
   */
  private final long workspaceCreatedNanos;

  private final boolean isMount;
  private @Nullable Boolean isOnOverlay;

  RecordedInodes(LockedWorkspace workspace) {
    this.workspace = workspace;
    this.isMount = workspace.isMount();
    try {
      // On overlayfs, this write gives the metadata directory a birth time in the upper layer.
      var _ = workspace.readClockNanos();
    } catch (SystemCallException _) {
      // No file can have moved in a read-only workspace.
    }
    this.stateStatus = workspace.getMetadata().getChildStatus(Layout.STATE);
    this.workspaceCreatedNanos = workspace.getMetadata().getStatus().createdNanos();
  }

  /** Returns a value that is equal for the inode numbers that one file can have. */
  static long getKey(long inodeNumber) {
    return inodeNumber & NUMBER_MASK;
  }

  /** Returns a time at which each tracked file had its recorded inode, or was found missing. */
  long getBaseNanos() {
    return stateStatus.changedNanos();
  }

  /** Returns whether the inode of {@code status} may have existed at {@link #getBaseNanos}. */
  boolean predatesBase(FileStatus status) {
    // A copy-up resets the birth time, but the number still names the mount's lower layer.
    return status.createdNanos() <= getBaseNanos()
        || (isMount && MountStamp.removeLayerBits(status.inode()) != status.inode());
  }

  /**
   * Returns whether {@code status} is of an inode that predates the base, and has changed since.
   */
  boolean isReused(FileStatus status) {
    return predatesBase(status) && status.changedNanos() >= getBaseNanos();
  }

  /** {@code file} has the {@link #getKey} of the recorded inode, which may have been reused. */
  boolean isSameInode(SkippedFile file, MissingFile missing) {
    Inode recorded = missing.entry().inode();
    long createdNanos = file.status().createdNanos();
    return createdNanos == recorded.createdNanos()
        || (recorded.createdNanos() == 0 && createdNanos <= getBaseNanos())
        // A copy-up resets the birth time, and the lower layer keeps the number in use.
        || (!isCurrent(recorded) && isOnOverlay());
  }

  /** Returns whether {@code file} was another inode while {@code missing} was at its path. */
  boolean hasCoexisted(SkippedFile file, MissingFile missing) {
    long createdNanos = file.status().createdNanos();
    return isCurrent(missing.entry().inode()) && createdNanos != 0 && createdNanos < getBaseNanos();
  }

  private boolean isCurrent(Inode inode) {
    return inode.createdNanos() != 0 && inode.createdNanos() >= workspaceCreatedNanos;
  }

  /** Returns whether the times of {@code file} show that no move has brought it to its path. */
  boolean isCreatedInPlace(SkippedFile file, MissingFile missing) {
    if (mayBeCopiedByMove(file, missing) || mayBeCopiedWithWorkspace(file, missing)) {
      return false;
    }
    if (!file.isUnchangedSince(getBaseNanos())) {
      return file.isCreatedAfter(getBaseNanos());
    }
    long fingerprint = missing.entry().fingerprint();
    return fingerprint == IndexEntry.NO_FINGERPRINT
        ? missing.removedDirectory() == null
        : !file.hasFingerprint(fingerprint);
  }

  /**
   * Returns whether a move may have given {@code file} its new inode: out of a lower layer, across
   * file systems, or in a workspace that was itself copied. Each keeps the modification time.
   */
  private boolean mayBeCopiedByMove(SkippedFile file, MissingFile missing) {
    return file.hasPreservedTimes()
        && (file.status().device() != stateStatus.device()
            || stateStatus.modifiedNanos() < stateStatus.createdNanos()
            || (!isCurrent(missing.entry().inode()) && isOnOverlay()));
  }

  /**
   * A copy of a workspace can write a tracked file after the state, and the move of its directory
   * changes none of its times.
   */
  private boolean mayBeCopiedWithWorkspace(SkippedFile file, MissingFile missing) {
    Inode recorded = missing.entry().inode();
    return missing.removedDirectory() != null
        && file.status().sizeBytes() == missing.entry().version().sizeBytes()
        && recorded.createdNanos() != 0
        && !isCurrent(recorded)
        && !isOnOverlay();
  }

  private boolean isOnOverlay() {
    if (isOnOverlay == null) {
      try {
        Path root = Path.of(workspace.getRoot().describeChild(""));
        isOnOverlay = Files.getFileStore(root).type().contains("overlay");
      } catch (IOException _) {
        isOnOverlay = true; // Without /proc, the answer that cannot lose a file.
      }
    }
    return isOnOverlay;
  }
}
