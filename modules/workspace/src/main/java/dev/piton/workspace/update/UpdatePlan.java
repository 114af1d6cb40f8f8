package dev.piton.workspace.update;

import dev.piton.api.Repository;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeValue;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.OpenFile;
import dev.piton.workspace.state.ExecutableBit;
import dev.piton.workspace.state.FileVersion;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.WorkspaceException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides what happens on disk at each path that differs between two bases, looking only at those
 * paths. Merged files are written to the staging directory at once. Not thread-safe.
 */
final class UpdatePlan {
  /** The local files to remove, as they were when the plan was made. */
  final NavigableMap<RepositoryPath, FileVersion> outgoing = new TreeMap<>();

  /** The files to fetch. */
  final List<TreeDiff.Difference> incoming = new ArrayList<>();

  final List<RepositoryPath> mergedPaths = new ArrayList<>();
  final NavigableSet<RepositoryPath> conflictPaths = new TreeSet<>();

  private final Repository repository;
  private final ExecutableBit executableBit;
  private final DirectoryCursor cursor;
  private final DirectoryCursor stagingCursor;

  private UpdatePlan(
      Repository repository,
      ExecutableBit executableBit,
      DirectoryCursor cursor,
      DirectoryCursor stagingCursor) {
    this.repository = repository;
    this.executableBit = executableBit;
    this.cursor = cursor;
    this.stagingCursor = stagingCursor;
  }

  static UpdatePlan create(
      Repository repository,
      LockedWorkspace workspace,
      Directory staging,
      List<TreeDiff.Difference> differences) {
    try (DirectoryCursor cursor = new DirectoryCursor(workspace.getRoot());
        DirectoryCursor stagingCursor = new DirectoryCursor(staging)) {
      UpdatePlan plan =
          new UpdatePlan(repository, workspace.getExecutableBit(), cursor, stagingCursor);
      differences.forEach(plan::planPath);
      // Whether a path is free depends on every outgoing file above and below it.
      plan.incoming.removeIf(
          difference -> plan.isObstructed(difference) && plan.conflictPaths.add(difference.path()));
      return plan;
    }
  }

  private void planPath(TreeDiff.Difference difference) {
    WorkspaceException.checkNotInterrupted();
    RepositoryPath path = difference.path();
    FileVersion oldVersion = FileVersion.ofNullable(difference.oldValue());
    FileVersion newVersion = FileVersion.ofNullable(difference.newValue());
    FileVersion local = findLocalVersion(path, FileVersion.SUBMODULE.equals(oldVersion));
    FileVersion expected = oldVersion != null ? oldVersion : newVersion;
    if (local != null && expected != null) {
      local = local.withMode(executableBit.resolveMode(local.mode(), expected.mode()));
    }
    if (Objects.equals(local, newVersion) || Objects.equals(oldVersion, newVersion)) {
      return;
    }
    if (Objects.equals(local, oldVersion)) {
      if (local != null) {
        outgoing.put(path, local);
      }
      if (newVersion != null) {
        incoming.add(difference);
      }
      return;
    }
    FileMerger.Result merged =
        local == null
            ? null
            : FileMerger.mergeFile(repository, difference, cursor.getDirectory(), local);
    if (local != null && merged != null) {
      stageMerged(path, merged);
      outgoing.put(path, local);
    }
    (merged != null && merged.isClean ? mergedPaths : conflictPaths).add(path);
  }

  private @Nullable FileVersion findLocalVersion(RepositoryPath path, boolean expectsSubmodule) {
    Directory parent = cursor.findParent(path);
    FileStatus status = parent == null ? null : parent.findStatus(path.getName());
    if (parent == null || status == null || status.getFileMode() == null) {
      return null;
    }
    if (status.isDirectory()) {
      return expectsSubmodule ? FileVersion.SUBMODULE : null;
    }
    return FileVersion.compute(parent, path.getName(), status);
  }

  /** The staged file will be the only copy of the local edit, so it is made durable. */
  private void stageMerged(RepositoryPath path, FileMerger.Result merged) {
    try (OpenFile file =
        stagingCursor.ensureParent(path).createFile(path.getName(), merged.isExecutable, true)) {
      file.writeAt(0, merged.content);
      file.sync();
    }
    for (RepositoryPath child = path; !child.isRoot(); child = child.getParent()) {
      stagingCursor.ensureParent(child).sync();
    }
  }

  private boolean isObstructed(TreeDiff.Difference difference) {
    RepositoryPath path = difference.path();
    boolean hasParent = cursor.findParent(path) != null;
    String name = path.getComponentBelow(cursor.getPath());
    if (hasParent && difference.newValue() instanceof TreeValue.Submodule) {
      FileStatus status = cursor.getDirectory().findStatus(name);
      if (status != null && status.isDirectory()) {
        return false;
      }
    }
    return hasRemainingFile(cursor.getDirectory(), cursor.getPath().resolve(name));
  }

  private boolean hasRemainingFile(Directory parent, RepositoryPath path) {
    try (Directory directory = parent.findDirectory(path.getName())) {
      if (directory == null) {
        return !outgoing.containsKey(path) && parent.findStatus(path.getName()) != null;
      }
      for (String name : directory.listNames()) {
        RepositoryPath child = Layout.resolveIfLegal(path, name);
        if (child == null || hasRemainingFile(directory, child)) {
          return true;
        }
      }
      return false;
    }
  }
}
