package dev.piton.workspace.scan;

import static java.util.Objects.requireNonNull;

import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.Errno;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.state.IndexEntry;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.WorkspaceException;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * An untracked file that a commit leaves out, or a directory of such files that cannot be read.
 *
 * @param entry the outermost path that is left out
 * @param parentStatus that of the directory which holds {@code path}
 * @param ancestorsChangedNanos the last change of that, or of a directory above it within {@code
 *     entry}
 */
record SkippedFile(
    RepositoryPath path,
    RepositoryPath entry,
    Reason reason,
    FileStatus status,
    FileStatus parentStatus,
    long ancestorsChangedNanos) {
  /** Covers the calls that set a new file's mode and times. */
  private static final long MAX_CREATION_NANOS = Duration.ofMillis(50).toNanos();

  enum Reason {
    /** Ignored, or in a nested repository. Builds put copies of tracked files there. */
    IGNORED,
    /** Outside the checked-out paths, or exposed. */
    EXCLUDED,
    /** A new file outside the paths of the command. */
    UNSELECTED
  }

  /**
   * Passes each skipped file at or below {@code entries} to {@code visitor}, except those in
   * another tool's metadata directory, whose parent and name {@code metadataVisitor} receives.
   */
  static void visitFiles(
      Directory root,
      List<RepositoryPath> entries,
      Reason reason,
      Consumer<SkippedFile> visitor,
      BiConsumer<RepositoryPath, String> metadataVisitor) {
    try (DirectoryCursor cursor = new DirectoryCursor(root)) {
      for (RepositoryPath entry : entries) {
        Directory parent = cursor.findParent(entry);
        if (parent != null) {
          visitChild(parent, parent.getStatus(), 0, entry, entry, reason, visitor, metadataVisitor);
        }
      }
    }
  }

  private static void visitChild(
      Directory parent,
      FileStatus parentStatus,
      long ancestorsChangedNanos,
      RepositoryPath path,
      RepositoryPath entry,
      Reason reason,
      Consumer<SkippedFile> visitor,
      BiConsumer<RepositoryPath, String> metadataVisitor) {
    FileStatus status = parent.findStatus(path.getName());
    if (status == null || status.getFileMode() == null) {
      return;
    }
    SkippedFile file =
        new SkippedFile(
            path,
            entry,
            reason,
            status,
            parentStatus,
            Math.max(ancestorsChangedNanos, parentStatus.changedNanos()));
    if (!status.isDirectory()) {
      visitor.accept(file);
      return;
    }
    WorkspaceException.checkNotInterrupted();
    try (Directory directory = parent.findDirectory(path.getName())) {
      for (String name : directory == null ? List.<String>of() : directory.listNames()) {
        RepositoryPath child = Layout.resolveIfLegal(path, name);
        if (child != null && !Layout.isRepositoryMetadata(name)) {
          visitChild(
              requireNonNull(directory),
              status,
              Math.max(ancestorsChangedNanos, status.changedNanos()),
              child,
              entry,
              reason,
              visitor,
              metadataVisitor);
        } else if (Layout.isRepositoryMetadata(name) && !name.equals(Layout.METADATA)) {
          metadataVisitor.accept(path, name);
        }
      }
    } catch (SystemCallException e) {
      if (e.getErrno() != Errno.EACCES) {
        throw e;
      }
      visitor.accept(file);
    }
  }

  LocalChange toAddition() {
    return new LocalChange(path, null, status.getFileMode(), status.sizeBytes(), 0);
  }

  /**
   * Returns whether this file was created at its path after {@code baseNanos}, when every tracked
   * file existed. A rename updates the change time alone.
   */
  boolean isCreatedAfter(long baseNanos) {
    return status.createdNanos() > baseNanos
        && status.changedNanos() - Math.max(status.createdNanos(), status.modifiedNanos())
            < MAX_CREATION_NANOS;
  }

  /**
   * Returns whether nothing has changed this file since its creation before {@code baseNanos}. If
   * it is a tracked file, only its directory has moved, and it has the recorded fingerprint.
   */
  boolean isUnchangedSince(long baseNanos) {
    long createdNanos = status.createdNanos() != 0 ? status.createdNanos() : status.modifiedNanos();
    return status.changedNanos() < baseNanos
        && (status.changedNanos() == status.modifiedNanos() || hasPreservedTimes())
        && status.changedNanos() - createdNanos < MAX_CREATION_NANOS;
  }

  boolean hasFingerprint(long fingerprint) {
    return IndexEntry.computeFingerprint(status) == fingerprint;
  }

  boolean hasPreservedTimes() {
    return status.modifiedNanos() < status.createdNanos();
  }
}
