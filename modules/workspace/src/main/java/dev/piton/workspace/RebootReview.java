package dev.piton.workspace;

import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directories;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.scan.LocalChange;
import dev.piton.workspace.scan.LocalFiles;
import dev.piton.workspace.scan.WorkspaceScanner;
import dev.piton.workspace.state.BootId;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.PathMarks;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Keeps what a power failure may have damaged out of a commit. Not thread-safe. */
public final class RebootReview {
  private final Workspace workspace;
  private final LockedWorkspace locked;
  private final Supplier<Repository> repository;

  RebootReview(Workspace workspace, LockedWorkspace locked) {
    this.workspace = workspace;
    this.locked = locked;
    this.repository = workspace::getRepository;
  }

  /**
   * Files are not synced, so a power failure can truncate one, lose its name or undo its removal.
   * No timestamp shows what reached the disk, so every change that predates the first scan needs
   * review.
   */
  void verifyAfterReboot() {
    if (workspace.getState().bootId().equals(BootId.getCurrent())) {
      if (workspace.getState().unresolvedPaths().isEmpty()) {
        markRebootReported();
      }
      return;
    }
    Set<RepositoryPath> conflictPaths =
        new HashSet<>(PathMarks.readConflictPaths(locked, workspace.getState()));
    PathMarks.UNTRACKED_CONFLICTS.removePaths(locked, path -> !conflictPaths.contains(path));
    Set<RepositoryPath> unresolvedPaths = new TreeSet<>(workspace.getState().unresolvedPaths());
    for (LocalChange change :
        WorkspaceScanner.scanChanges(locked, workspace.getState(), repository).changes()) {
      unresolvedPaths.add(change.path());
    }
    // A lost edit is no change now, but becomes one when the base moves to the landed changeset.
    workspace.getState().operation().streamPaths().forEach(unresolvedPaths::add);
    if (!unresolvedPaths.isEmpty()) {
      Directories.replaceFile(locked.getMetadata(), Layout.UNREPORTED_REBOOT, new byte[0]);
    }
    workspace.writeState(workspace.getState().withUnresolvedPaths(unresolvedPaths));
  }

  /** Returns whether no command has listed the unresolved paths since a reboot added to them. */
  public boolean hasUnreportedReboot() {
    return locked.getMetadata().findStatus(Layout.UNREPORTED_REBOOT) != null;
  }

  public void markRebootReported() {
    try {
      locked.getMetadata().removeFile(Layout.UNREPORTED_REBOOT);
    } catch (SystemCallException _) {
      // In a read-only workspace, a later command lists the paths again.
    }
  }

  /**
   * Follows the success of the pending land. A file that is no longer as it landed stays
   * unresolved, since a power failure may have damaged it.
   */
  public void resolveLandedPaths() {
    Set<RepositoryPath> unresolvedPaths = new TreeSet<>(workspace.getState().unresolvedPaths());
    try (LocalFiles files = workspace.openLocalFiles()) {
      for (FileEdit edit : workspace.getState().operation().listEdits()) {
        if (unresolvedPaths.contains(edit.path())
            && files.matchesEdit(edit, locked.getExecutableBit())) {
          unresolvedPaths.remove(edit.path());
        }
      }
    }
    if (unresolvedPaths.size() < workspace.getState().unresolvedPaths().size()) {
      workspace.writeState(workspace.getState().withUnresolvedPaths(unresolvedPaths));
    }
  }
}
