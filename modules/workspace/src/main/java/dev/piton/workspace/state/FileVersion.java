package dev.piton.workspace.state;

import static java.util.Objects.requireNonNull;

import dev.piton.model.BlobId;
import dev.piton.model.Decoder;
import dev.piton.model.Digest;
import dev.piton.model.Encoder;
import dev.piton.model.FileMode;
import dev.piton.model.MountStamp;
import dev.piton.model.SymlinkTargets;
import dev.piton.model.TreeValue;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.FileDigests;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.OpenFile;
import org.jspecify.annotations.Nullable;

/** A file's mode and content, comparable between a tree and the disk. */
public record FileVersion(FileMode mode, BlobId blob, long sizeBytes) {
  /** The first byte of a submodule's encoding. */
  static final char SUBMODULE_CODE = 's';

  /** On disk, every submodule is a directory whose content is not tracked. */
  public static final FileVersion SUBMODULE =
      new FileVersion(FileMode.SUBMODULE, new BlobId(new Digest(0, 0, 0, 0)), 0);

  /**
   * Stands for the {@code fileCount} entries of an index that start at a path; see {@link
   * IndexSummary}.
   */
  public static FileVersion ofSubtree(long fileCount) {
    return new FileVersion(FileMode.SUBMODULE, SUBMODULE.blob, fileCount);
  }

  public boolean isSubtree() {
    return mode == FileMode.SUBMODULE && sizeBytes > 0 && blob.equals(SUBMODULE.blob);
  }

  /** {@code value} is a file or a submodule. */
  public static FileVersion of(TreeValue value) {
    return value instanceof TreeValue.File file
        ? new FileVersion(file.mode(), file.blob().id(), file.sizeBytes())
        : SUBMODULE;
  }

  public static @Nullable FileVersion ofNullable(@Nullable TreeValue value) {
    return value == null ? null : of(value);
  }

  public static FileVersion ofContent(FileMode mode, byte[] content) {
    return new FileVersion(mode, new BlobId(Digest.compute(content)), content.length);
  }

  /** Hashes the regular file or symlink {@code name}, whose status is {@code status}. */
  public static FileVersion compute(Directory directory, String name, FileStatus status) {
    FileMode mode = requireNonNull(status.getFileMode(), "a special file has no version");
    FileDigests.Content content = FileDigests.computeDigest(directory, name, status);
    return new FileVersion(mode, new BlobId(content.digest()), content.sizeBytes());
  }

  /** Returns whether {@code status} has the type and size of {@link #isSubstitutedBy}. */
  boolean mayBeSubstitutedBy(FileStatus status) {
    return mode == FileMode.SYMLINK
        && (status.getFileMode() == FileMode.FILE || status.getFileMode() == FileMode.EXECUTABLE)
        && status.sizeBytes() == sizeBytes;
  }

  /**
   * Returns whether this is a symlink with an invalid target, and {@code name} is the regular file
   * that a checkout writes for it.
   */
  public boolean isSubstitutedBy(Directory directory, String name, FileStatus status) {
    if (!mayBeSubstitutedBy(status)) {
      return false;
    }
    if (!SymlinkTargets.isValidSize(sizeBytes)) {
      return compute(directory, name, status).blob.equals(blob);
    }
    try (OpenFile file = directory.openFile(name)) {
      byte[] target = file.readUpTo((int) sizeBytes + 1);
      return !SymlinkTargets.isValidTarget(target) && ofContent(mode, target).equals(this);
    }
  }

  public FileVersion withMode(FileMode newMode) {
    return new FileVersion(newMode, blob, sizeBytes);
  }

  void writeTo(Encoder encoder) {
    encoder
        .writeByte(
            switch (mode) {
              case FILE -> 'f';
              case EXECUTABLE -> 'x';
              case SYMLINK -> 'l';
              case SUBMODULE, DIRECTORY -> SUBMODULE_CODE;
            })
        .writeDigest(blob.digest())
        .writeVarint(sizeBytes);
  }

  static FileVersion readFrom(Decoder decoder) {
    FileMode mode =
        switch (decoder.readByte()) {
          case 'f' -> FileMode.FILE;
          case 'x' -> FileMode.EXECUTABLE;
          case 'l' -> FileMode.SYMLINK;
          default -> FileMode.SUBMODULE;
        };
    return new FileVersion(mode, new BlobId(decoder.readDigest()), decoder.readVarint());
  }

  /** Returns whether a mount serves this version unchanged, so that no read need prove it. */
  public boolean hasMountStamp(FileStatus status) {
    return status.getFileMode() == mode
        && status.changedNanos() == MountStamp.computeNanos(mode, blob.digest());
  }
}
