package dev.piton.workspace.update;

import dev.piton.api.Repository;
import dev.piton.merge.MergedFile;
import dev.piton.merge.PathValues;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeValue;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.Errno;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.state.ExecutableBit;
import dev.piton.workspace.state.FileVersion;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.WorkspaceException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what happens on disk at each path that differs between two bases, or that a merge of the
 * local changes yields. It looks only at those paths. Not thread-safe.
 */
final class UpdatePlan {
  /** The local files to remove, as they were when the plan was made. */
  final NavigableMap<RepositoryPath, FileVersion> outgoing = new TreeMap<>();

  /** The files to fetch, which are as the new base has them. */
  final NavigableMap<RepositoryPath, Difference> incoming = new TreeMap<>();

  /** The files to write that hold a local change. */
  final NavigableMap<RepositoryPath, TreeValue.File> merged = new TreeMap<>();

  final NavigableSet<RepositoryPath> mergedPaths = new TreeSet<>();
  final NavigableSet<RepositoryPath> conflictPaths = new TreeSet<>();

  /** The files on disk that are not as the old base has them; null for an absent one. */
  final Map<RepositoryPath, @Nullable FileVersion> unexpectedFiles = new TreeMap<>();

  private final Directory root;
  private final ExecutableBit executableBit;
  private final LocalMerge.Result merge;
  private final NavigableMap<RepositoryPath, Difference> differences = new TreeMap<>();
  private final List<RepositoryPath> occupiedPaths = new ArrayList<>();

  UpdatePlan(LockedWorkspace workspace, List<Difference> differences, LocalMerge.Result merge) {
    this.root = workspace.getRoot();
    this.executableBit = workspace.getExecutableBit();
    this.merge = merge;
    differences.forEach(difference -> this.differences.put(difference.path(), difference));
    Set<RepositoryPath> paths = new TreeSet<>(this.differences.keySet());
    paths.addAll(merge.files().keySet());
    try (DirectoryCursor cursor = new DirectoryCursor(root)) {
      paths.forEach(path -> planPath(cursor, path));
      occupiedPaths.forEach(this::keepLocalFiles);
      // Whether a path is free depends on every outgoing file above and below it.
      List<RepositoryPath> obstructedPaths;
      do {
        obstructedPaths = new ArrayList<>(incoming.keySet());
        obstructedPaths.addAll(merged.keySet());
        obstructedPaths.removeIf(
            path -> !markMergedCollisions(path) && !isObstructed(cursor, path));
        obstructedPaths.forEach(this::keepLocalFiles);
      } while (!obstructedPaths.isEmpty());
    }
  }

  /**
   * Returns whether a local change can affect the result: it is at a differing path, or one side
   * removed a directory in which the other has new files.
   */
  boolean needsMerge(
      Repository repository,
      PathSelection selection,
      Supplier<PathValues> oldBase,
      Supplier<PathValues> newBase) {
    if (!unexpectedFiles.isEmpty() || !conflictPaths.isEmpty()) {
      return true;
    }
    Set<RepositoryPath> reducedDirectories =
        collectAncestors(outgoing.keySet().stream().filter(path -> !incoming.containsKey(path)));
    // A directory with an outgoing file has a tracked file on disk.
    Set<RepositoryPath> extendedDirectories = collectAncestors(incoming.keySet().stream());
    extendedDirectories.removeAll(collectAncestors(outgoing.keySet().stream()));
    try (DirectoryCursor cursor = new DirectoryCursor(root)) {
      reducedDirectories.removeIf(path -> !isObstructed(cursor, path));
      return hasRemovedDirectory(newBase, reducedDirectories)
          || (!extendedDirectories.isEmpty()
              && SampleFiles.findFiles(repository, oldBase.get(), extendedDirectories).stream()
                  .filter(selection::contains)
                  .anyMatch(path -> isMissing(cursor, path)));
    }
  }

  private static Set<RepositoryPath> collectAncestors(Stream<RepositoryPath> paths) {
    Set<RepositoryPath> ancestors = new TreeSet<>();
    paths.forEach(path -> {
      RepositoryPath ancestor = path.getParent();
      while (!ancestor.isRoot() && ancestors.add(ancestor)) {
        ancestor = ancestor.getParent();
      }
    });
    return ancestors;
  }

  private static boolean isMissing(DirectoryCursor cursor, RepositoryPath path) {
    try {
      Directory parent = cursor.findParent(path);
      return parent == null || parent.findStatus(path.getName()) == null;
    } catch (SystemCallException e) {
      if (e.getErrno() != Errno.EACCES) {
        throw e;
      }
      return false; // The update need not enter that directory, and it has not been removed.
    }
  }

  private static boolean hasRemovedDirectory(Supplier<PathValues> tree, Set<RepositoryPath> paths) {
    if (paths.isEmpty()) {
      return false;
    }
    PathValues values = tree.get();
    values.loadPaths(paths);
    return paths.stream().anyMatch(path -> values.getDirectory(path) == null);
  }

  private void planPath(DirectoryCursor cursor, RepositoryPath path) {
    WorkspaceException.checkNotInterrupted();
    Difference difference = differences.get(path);
    MergedFile file = merge.files().get(path);
    if (file != null && file.conflict() != null) {
      conflictPaths.add(path);
    }
    FileVersion newVersion =
        difference == null ? null : FileVersion.ofNullable(difference.newValue());
    FileVersion result = file == null ? newVersion : FileVersion.ofNullable(file.value());
    // A union merge would make an ignored file's content part of a tracked one.
    if (file != null
        && merge.excludedPaths().contains(file.inputs().theirPath())
        && !Objects.equals(result, newVersion)) {
      conflictPaths.add(path);
    }
    FileVersion local;
    if (merge.localVersions().containsKey(path)) {
      local = merge.localVersions().get(path);
    } else if (difference == null) {
      return;
    } else {
      FileVersion oldVersion = FileVersion.ofNullable(difference.oldValue());
      // Submodules have one version, but main's new commit conflicts with a local removal.
      boolean isSubmoduleChange =
          difference.oldValue() instanceof TreeValue.Submodule old
              && !old.equals(difference.newValue());
      if (Objects.equals(oldVersion, result) && !isSubmoduleChange) {
        return;
      }
      local = findLocalVersion(cursor, path, oldVersion != null ? oldVersion : result, oldVersion);
      if (!Objects.equals(local, oldVersion)) {
        unexpectedFiles.put(path, local);
        if (!Objects.equals(local, result)) {
          occupiedPaths.add(path);
        }
        return;
      }
    }
    if (Objects.equals(local, result)) {
      return;
    }
    if (local != null) {
      outgoing.put(path, local);
    }
    if (difference != null && result != null && result.equals(newVersion)) {
      incoming.put(path, difference);
    } else if (file != null && file.value() instanceof TreeValue.File value) {
      merged.put(path, value);
      if (!conflictPaths.contains(path)) {
        mergedPaths.add(path);
      }
    }
  }

  /** Returns the paths in the new base of the conflicting files that the user has renamed. */
  List<RepositoryPath> listConflictSources() {
    return conflictPaths.stream()
        .map(merge.files()::get)
        .filter(Objects::nonNull)
        .map(file -> file.inputs().copyFrom())
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the new path of each local file that the plan moves, by its old path. */
  Map<RepositoryPath, RepositoryPath> collectMoves() {
    Map<RepositoryPath, RepositoryPath> moves = new HashMap<>();
    merge
        .files()
        .forEach((path, file) -> {
          if (!file.inputs().theirPath().equals(path)) {
            moves.put(file.inputs().theirPath(), path);
          }
        });
    return moves;
  }

  /**
   * Returns whether {@code path} must give way to a merged file above it, or if it is incoming to
   * one below it. Those files become conflicts.
   */
  private boolean markMergedCollisions(RepositoryPath path) {
    List<RepositoryPath> collisions = new ArrayList<>();
    for (RepositoryPath above = path.getParent();
        !merged.isEmpty() && !above.isRoot();
        above = above.getParent()) {
      if (merged.containsKey(above)) {
        collisions.add(above);
      }
    }
    if (incoming.containsKey(path)) {
      for (RepositoryPath below = merged.higherKey(path);
          below != null && below.isBelow(path);
          below = merged.higherKey(below)) {
        collisions.add(below);
      }
    }
    collisions.forEach(mergedPaths::remove);
    conflictPaths.addAll(collisions);
    return !collisions.isEmpty();
  }

  /** Gives up writing {@code path}, and so keeps the local file that would have moved there. */
  private void keepLocalFiles(RepositoryPath path) {
    // Files can move in a chain, in which each kept file blocks the next.
    Set<RepositoryPath> keptPaths = new HashSet<>();
    RepositoryPath kept = path;
    while (keptPaths.add(kept)) {
      outgoing.remove(kept);
      incoming.remove(kept);
      merged.remove(kept);
      mergedPaths.remove(kept);
      conflictPaths.add(kept);
      MergedFile file = merge.files().get(kept);
      kept = file == null ? kept : file.inputs().theirPath();
    }
  }

  private @Nullable FileVersion findLocalVersion(
      DirectoryCursor cursor,
      RepositoryPath path,
      @Nullable FileVersion expected,
      @Nullable FileVersion oldVersion) {
    Directory parent = cursor.findParent(path);
    FileStatus status = parent == null ? null : parent.findStatus(path.getName());
    if (parent == null || status == null || status.getFileMode() == null) {
      return null;
    }
    if (status.isDirectory()) {
      return FileVersion.SUBMODULE.equals(oldVersion) ? oldVersion : null;
    }
    if (expected != null
        && (expected.hasMountStamp(status)
            || expected.isSubstitutedBy(parent, path.getName(), status))) {
      return expected;
    }
    FileVersion version = FileVersion.compute(parent, path.getName(), status);
    return version.withMode(
        executableBit.resolveMode(version.mode(), expected == null ? null : expected.mode()));
  }

  private boolean isObstructed(DirectoryCursor cursor, RepositoryPath path) {
    boolean hasParent = cursor.findParent(path) != null;
    String name = path.getComponentBelow(cursor.getPath());
    Difference difference = incoming.get(path);
    if (hasParent && difference != null && difference.newValue() instanceof TreeValue.Submodule) {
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
