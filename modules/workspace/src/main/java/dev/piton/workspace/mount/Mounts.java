package dev.piton.workspace.mount;

import static java.util.Objects.requireNonNull;

import dev.piton.api.PrefetchedTrees;
import dev.piton.api.Repository;
import dev.piton.api.Revision;
import dev.piton.model.Changeset;
import dev.piton.model.ChangesetId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.workspace.checkout.CheckoutTarget;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.state.WorkspaceState;
import java.io.IOException;
import java.util.List;

/** The commands {@code mount} and {@code unmount}, which a host cache runs for a job. */
public final class Mounts {
  private Mounts() {}

  /** On a failure nothing is mounted, and an absent target stays absent. */
  public static Base mountRevision(
      Repository repository,
      Revision revision,
      List<RepositoryPath> expectedPaths,
      CheckoutTarget target,
      Mounter mounter)
      throws IOException {
    ChangesetId id = revision.resolveId(repository);
    PrefetchedTrees trees = PrefetchedTrees.fetchPaths(repository, id, expectedPaths);
    Changeset changeset = trees.readChangeset(id);
    List<TreeValue> expectedValues =
        expectedPaths.stream().map(path -> trees.requireValue(id, path)).toList();
    Base base = new Base(id, changeset.sequence());
    byte[] state =
        WorkspaceState.of(base, List.of(RepositoryPath.ROOT), WorkspaceState.createGeneration())
            .encode();
    String name = getName(target);
    try (Directory parent = target.createParent()) {
      boolean isCreated = target.wasAbsent() && parent.createDirectory(name, 0777);
      // The lock keeps out a checkout or another mount of the same directory.
      try (LockedWorkspace directory = LockedWorkspace.lockChild(parent, name)) {
        if (directory == null) {
          throw new WorkspaceException(target.getPath() + " exists and is not a directory");
        }
        if (!isCreated && directory.isMount()) {
          throw new WorkspaceException(
              target.getPath() + " is a mount already; piton update moves it, and piton unmount removes it");
        }
        mounter.attachMount(changeset, expectedValues, state);
      } catch (RuntimeException e) {
        if (isCreated) {
          parent.discardEmptyDirectory(name);
        }
        throw e;
      }
    }
    return base;
  }

  /** Leaves the directory empty. Unless {@code discardsLocalData}, that data is an error. */
  public static void unmountDirectory(
      Repository repository, CheckoutTarget target, boolean discardsLocalData, Mounter mounter) {
    try (Directory parent = target.findParent();
        LockedWorkspace workspace =
            parent == null ? null : LockedWorkspace.lockChild(parent, getName(target))) {
      FileStatus status = workspace == null ? null : workspace.getRoot().getStatus();
      if (workspace == null || !requireNonNull(status).isMountRoot() || !workspace.isMount()) {
        throw new WorkspaceException(target.getPath() + " is not a mount");
      }
      String localData = discardsLocalData ? null : LocalData.findLocalData(workspace, repository);
      if (localData != null) {
        throw new WorkspaceException(
            target.getPath() + " has " + localData + "; --clean discards what it holds");
      }
      mounter.detachMount();
    }
  }

  private static String getName(CheckoutTarget target) {
    return requireNonNull(target.getPath().getFileName()).toString();
  }
}
