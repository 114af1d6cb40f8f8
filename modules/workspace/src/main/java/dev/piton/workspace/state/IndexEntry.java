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
 */
public record IndexEntry(RepositoryPath path, FileVersion version, long fingerprint) {
  public static final long NO_FINGERPRINT = 0;

  public IndexEntry(RepositoryPath path, FileVersion version) {
    this(path, version, NO_FINGERPRINT);
  }

  /** Returns a positive value. It covers the boot id, so a reboot invalidates every fingerprint. */
  public static long computeFingerprint(FileStatus status) {
    return (mixValue(hashContentStatus(status), status.changedNanos()) >>> 1) | 1;
  }

  /** As {@link #computeFingerprint}, but a link or a rename keeps it. No index has such a value. */
  static long computeContentFingerprint(FileStatus status) {
    return (hashContentStatus(status) >>> 1) | 1;
  }

  private static long hashContentStatus(FileStatus status) {
    long hash = mixValue(BootId.getCurrent().text().hashCode(), status.inode());
    hash = mixValue(mixValue(hash, status.sizeBytes()), status.mode());
    return mixValue(hash, status.modifiedNanos());
  }

  /** Identifies the file with {@code status} to a {@link TreeListing} after an exchange. */
  public IndexEntry withContentStatus(FileStatus status) {
    return new IndexEntry(path, version, computeContentFingerprint(status));
  }

  // The finalizer of SplitMix64.
  private static long mixValue(long hash, long value) {
    long mixed = hash + value;
    mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }

  /** Returns whether the file {@code path().getName()} with {@code status} has this version. */
  public boolean matchesFile(Directory directory, FileStatus status, ExecutableBit executableBit) {
    return fingerprint == computeFingerprint(status)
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
    return newFingerprint == fingerprint ? this : new IndexEntry(path, version, newFingerprint);
  }
}
