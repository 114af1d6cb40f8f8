package dev.piton.workspace.state;

import dev.piton.model.FileMode;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.FileStatus;

/**
 * One tracked file.
 *
 * @param fingerprint a hash of the status at which the file was seen to have {@code version}, or
 *     {@link #NO_FINGERPRINT}
 * @param inode of the file that was last seen at {@code path}, whatever its content
 */
public record IndexEntry(RepositoryPath path, FileVersion version, long fingerprint, Inode inode) {
  public static final long NO_FINGERPRINT = 0;

  public IndexEntry(RepositoryPath path, FileVersion version) {
    this(path, version, NO_FINGERPRINT, Inode.UNKNOWN);
  }

  /** Returns a positive value. It covers the boot id, so a reboot invalidates every fingerprint. */
  public static long computeFingerprint(FileStatus status) {
    return status.computeFingerprint(getFingerprintSeed());
  }

  /** As {@link #computeFingerprint}, but a link or a rename keeps it. No index has such a value. */
  static long computeContentFingerprint(FileStatus status) {
    return (status.hashContentStatus(getFingerprintSeed()) >>> 1) | 1;
  }

  static long getFingerprintSeed() {
    return BootId.getCurrent().text().hashCode();
  }

  /** Identifies the file with {@code status} to a {@link TreeListing} after an exchange. */
  public IndexEntry withContentStatus(FileStatus status) {
    return new IndexEntry(path, version, computeContentFingerprint(status), inode);
  }

  /** Returns whether the fingerprint, of either kind, is that of {@code status}. */
  boolean matchesStatus(FileStatus status) {
    return isUnchangedAt(status) || fingerprint == computeContentFingerprint(status);
  }

  /** Returns whether {@code status} alone shows that the file still has this version. */
  public boolean isUnchangedAt(FileStatus status) {
    return fingerprint == computeFingerprint(status) && !status.mayBeMapped();
  }

  /** Returns whether the file {@code path().getName()} with {@code status} has this version. */
  public boolean matchesFile(Directory directory, FileStatus status, ExecutableBit executableBit) {
    return isUnchangedAt(status)
        || (hasModeAndSizeOf(status, executableBit)
            && FileVersion.compute(directory, path.getName(), status).blob().equals(version.blob()))
        || version.isSubstitutedBy(directory, path.getName(), status);
  }

  boolean hasModeAndSizeOf(FileStatus status, ExecutableBit executableBit) {
    FileMode mode = status.getFileMode();
    return mode != null
        && executableBit.resolveMode(mode, version.mode()) == version.mode()
        && status.sizeBytes() == version.sizeBytes();
  }

  /**
   * Records that the file had this version at {@code status}. A write at or after {@code
   * clockNanos} changes the fingerprint only of a file that last changed before that time.
   */
  public IndexEntry withStatus(FileStatus status, long clockNanos) {
    long newFingerprint =
        status.changedNanos() < clockNanos ? computeFingerprint(status) : NO_FINGERPRINT;
    return new IndexEntry(path, version, newFingerprint, Inode.of(status));
  }
}
