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
import dev.piton.workspace.state.Base;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.WorkspaceException;
import dev.piton.workspace.state.WorkspaceState;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The commands {@code mount} and {@code unmount}, which a host cache runs for a job. */
public final class Mounts {
  /** Marks the state of the empty mount with which {@code unmount} asks for a saved one. */
  private static final long TEMPORARY_GENERATION = 1;

  private Mounts() {}

  /**
   * On a failure an absent target stays absent, and nothing is mounted but a mount from before a
   * reboot. Unless that one was reported, a repetition continues with its check.
   */
  public static Base mountRevision(
      Repository repository,
      Revision revision,
      List<RepositoryPath> expectedPaths,
      CheckoutTarget target,
      Mounter mounter)
      throws IOException {
    ChangesetId announcedId = mounter.findAnnouncedChangeset();
    ChangesetId id = announcedId != null ? announcedId : revision.resolveId(repository);
    PrefetchedTrees trees = PrefetchedTrees.fetchPaths(repository, id, expectedPaths);
    Changeset changeset = trees.readChangeset(id);
    Map<RepositoryPath, TreeValue> expectedValues = new LinkedHashMap<>();
    expectedPaths.forEach(path -> expectedValues.put(path, trees.requireValue(id, path)));
    Base base = Base.of(id, changeset, revision);
    byte[] state = encodeState(base, WorkspaceState.createGeneration());
    String name = getName(target);
    try (Directory parent = target.createParent()) {
      if (!target.wasAbsent() && isUnreportedMount(parent, name)) {
        removeResumedMount(repository, parent, target, mounter);
      }
      Base mountedBase = target.wasAbsent() ? null : findMountedBase(parent, name);
      if (mountedBase != null) {
        if (mountedBase.changeset().equals(announcedId)) {
          return base;
        }
        throw new WorkspaceException(
            target.getPath()
                + " is a mount already; piton update moves it, and piton unmount removes it");
      }
      mounter.announceChangeset(id);
      boolean isCreated = target.wasAbsent() && parent.createDirectory(name, 0777);
      try {
        while (!attachMount(
            parent, target, () -> mounter.attachMount(changeset, expectedValues, state))) {
          removeResumedMount(repository, parent, target, mounter);
        }
      } catch (RuntimeException e) {
        if (isCreated) {
          parent.discardEmptyDirectory(name);
        }
        throw e;
      }
    }
    return base;
  }

  /** Returns whether an interrupted command has left a mount that no job has asked for. */
  private static boolean isUnreportedMount(Directory parent, String name) {
    try (LockedWorkspace workspace = LockedWorkspace.lockChild(parent, name)) {
      if (workspace == null || !isMount(workspace)) {
        return false;
      }
      if (workspace.getMetadata().findStatus(Layout.UNREPORTED_MOUNT) != null) {
        return true;
      }
      WorkspaceState state = workspace.recoverState();
      return state != null && state.generation() == TEMPORARY_GENERATION;
    }
  }

  private static boolean isMount(LockedWorkspace workspace) {
    return workspace.getRoot().getStatus().isMountRoot() && workspace.isMount();
  }

  private static @Nullable Base findMountedBase(Directory parent, String name) {
    try (LockedWorkspace workspace = LockedWorkspace.lockChild(parent, name)) {
      WorkspaceState state =
          workspace != null && workspace.isMount() ? workspace.recoverState() : null;
      return state == null ? null : state.base();
    }
  }

  /** The lock keeps out a checkout or another mount of the same directory. */
  private static boolean attachMount(
      Directory parent, CheckoutTarget target, BooleanSupplier attachment) {
    try (LockedWorkspace directory = LockedWorkspace.lockChild(parent, getName(target))) {
      if (directory == null) {
        throw new WorkspaceException(target.getPath() + " exists and is not a directory");
      }
      return attachment.getAsBoolean();
    }
  }

  /**
   * As in a checkout, local data is an error. It stays mounted, for its owner to land or discard.
   */
  private static void removeResumedMount(
      Repository repository, Directory parent, CheckoutTarget target, Mounter mounter) {
    try (LockedWorkspace workspace = lockMount(parent, target)) {
      String localData = LocalData.findLocalData(workspace, repository);
      if (localData != null) {
        workspace.getMetadata().removeFile(Layout.UNREPORTED_MOUNT);
        throw new WorkspaceException(
            target.getPath()
                + " has the mount from before the reboot again, because that has "
                + localData
                + "; piton unmount --clean discards it");
      }
      mounter.detachMount();
    }
  }

  private static LockedWorkspace lockMount(@Nullable Directory parent, CheckoutTarget target) {
    LockedWorkspace workspace =
        parent == null ? null : LockedWorkspace.lockChild(parent, getName(target));
    if (workspace != null && isMount(workspace)) {
      return workspace;
    }
    if (workspace != null) {
      workspace.close();
    }
    throw new WorkspaceException(target.getPath() + " is not a mount");
  }

  /**
   * Leaves the directory empty. Unless {@code discardsLocalData}, that data is an error. An empty
   * directory is none, since an interrupted attempt may have removed the mount.
   */
  public static void unmountDirectory(
      Repository repository, CheckoutTarget target, boolean discardsLocalData, Mounter mounter) {
    try (Directory parent = target.findParent()) {
      if (parent == null || !isEmptyDirectory(parent, getName(target))) {
        removeMount(repository, parent, target, discardsLocalData, mounter);
        return;
      }
      // Only a request to mount brings back what the directory held before a reboot.
      byte[] state = encodeState(new Base(Changeset.GENESIS_ID, 0L), TEMPORARY_GENERATION);
      parent.beginCommit();
      while (!attachMount(
          parent, target, () -> mounter.attachMount(Changeset.GENESIS, Map.of(), state))) {
        removeMount(repository, parent, target, discardsLocalData, mounter);
      }
      removeMount(repository, parent, target, true, mounter);
    }
  }

  private static void removeMount(
      Repository repository,
      @Nullable Directory parent,
      CheckoutTarget target,
      boolean discardsLocalData,
      Mounter mounter) {
    try (LockedWorkspace workspace = lockMount(parent, target)) {
      String localData = discardsLocalData ? null : LocalData.findLocalData(workspace, repository);
      if (localData != null) {
        throw new WorkspaceException(
            target.getPath() + " has " + localData + "; --clean discards what it holds");
      }
      mounter.detachMount();
    }
  }

  private static byte[] encodeState(Base base, long generation) {
    return WorkspaceState.of(base, List.of(RepositoryPath.ROOT), generation).encode();
  }

  /** A mount's metadata is tested first, since its listing may need the server. */
  private static boolean isEmptyDirectory(Directory parent, String name) {
    try (Directory directory = parent.findDirectory(name)) {
      return directory != null
          && directory.findStatus(Layout.METADATA) == null
          && directory.listNames().isEmpty();
    }
  }

  private static String getName(CheckoutTarget target) {
    return requireNonNull(target.getPath().getFileName()).toString();
  }
}
