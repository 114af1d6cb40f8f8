package dev.piton.workspace.scan;

import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.state.FileVersion;
import dev.piton.workspace.state.Layout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ignored files that are tracked files after a move, which would otherwise be committed
 * as deletions. Such a file keeps its name, and either moved with other files of its directory, or
 * was ignored at its old path too and has the same content. So a build's copy of a deleted source
 * does not qualify. No ignored directory is listed. Not thread-safe.
 */
final class IgnoredMoves {
  /** Bounds the work for a name that occurs in many directories. */
  private static final int MAX_CANDIDATE_COUNT = 64;

  private final IgnoreRules rules;

  /** The ignored entries that may have moved, and whether each one's directory is new. */
  private final Map<RepositoryPath, Boolean> entries = new HashMap<>();

  private final Map<String, List<RepositoryPath>> entriesByName = new HashMap<>();

  /** The directories to which files of each directory have moved. */
  private final Map<RepositoryPath, Set<RepositoryPath>> destinations = new HashMap<>();

  IgnoredMoves(IgnoreRules rules) {
    this.rules = rules;
  }

  /** Records an untracked file or directory that the scan left out. */
  void addEntry(RepositoryPath path, FileStatus status, boolean isInNewDirectory) {
    // A rename updates the change time alone.
    if ((isInNewDirectory || status.changedNanos() > status.modifiedNanos())
        && entries.size() < Limits.MAX_CHANGE_FILE_COUNT) {
      entries.put(path, isInNewDirectory);
      entriesByName.computeIfAbsent(path.getName(), _ -> new ArrayList<>()).add(path);
    }
  }

  /** Returns the new paths of the deletions in {@code changes}, which is in path order. */
  Map<RepositoryPath, FileStatus> findMovedFiles(Directory root, List<LocalChange> changes) {
    Map<RepositoryPath, FileStatus> moved = new TreeMap<>();
    List<LocalChange> deletions = changes.stream().filter(change -> change.mode() == null).toList();
    if (entries.isEmpty() || deletions.isEmpty()) {
      return moved;
    }
    pairByName(deletions, changes.stream().filter(change -> change.base() == null).toList());
    try (DirectoryCursor cursor = new DirectoryCursor(root)) {
      List<LocalChange> remaining = new ArrayList<>();
      for (LocalChange deletion : deletions) {
        if (!followDirectory(cursor, deletion, moved) && !followContent(cursor, deletion, moved)) {
          remaining.add(deletion);
        }
      }
      // Following content reveals more directory moves.
      remaining.forEach(deletion -> followDirectory(cursor, deletion, moved));
    }
    return moved;
  }

  private void pairByName(List<LocalChange> deletions, List<LocalChange> additions) {
    Map<String, List<RepositoryPath>> added = groupByName(additions);
    groupByName(deletions)
        .forEach((name, oldPaths) -> {
          List<RepositoryPath> newPaths = added.getOrDefault(name, List.of());
          if ((long) oldPaths.size() * newPaths.size() <= MAX_CANDIDATE_COUNT) {
            oldPaths.forEach(oldPath -> newPaths.forEach(newPath -> recordMove(oldPath, newPath)));
          } else {
            for (int index = 0; index < Math.min(oldPaths.size(), newPaths.size()); index++) {
              recordMove(oldPaths.get(index), newPaths.get(index));
            }
          }
        });
  }

  private static Map<String, List<RepositoryPath>> groupByName(List<LocalChange> changes) {
    return changes.stream()
        .map(LocalChange::path)
        .collect(Collectors.groupingBy(RepositoryPath::getName));
  }

  /** Records the two paths without the names that both end with. */
  private void recordMove(RepositoryPath oldPath, RepositoryPath newPath) {
    RepositoryPath from = oldPath;
    RepositoryPath to = newPath;
    while (!from.isRoot() && !to.isRoot() && from.getName().equals(to.getName())) {
      from = from.getParent();
      to = to.getParent();
    }
    Set<RepositoryPath> known = destinations.computeIfAbsent(from, _ -> new LinkedHashSet<>());
    if (known.size() < MAX_CANDIDATE_COUNT) {
      known.add(to);
    }
  }

  private boolean followDirectory(
      DirectoryCursor cursor, LocalChange deletion, Map<RepositoryPath, FileStatus> moved) {
    for (RepositoryPath from = deletion.path(); !from.isRoot(); ) {
      from = from.getParent();
      for (RepositoryPath to : destinations.getOrDefault(from, Set.of())) {
        RepositoryPath path = replaceAncestor(deletion.path(), from, to);
        Boolean isInNewDirectory = path == null ? null : findEntry(path);
        // In an old directory, a file with other content may be a private one of the same name.
        if (path != null
            && isInNewDirectory != null
            && claimFile(cursor, path, isInNewDirectory ? null : deletion.base(), moved)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean followContent(
      DirectoryCursor cursor, LocalChange deletion, Map<RepositoryPath, FileStatus> moved) {
    RepositoryPath oldPath = deletion.path();
    for (RepositoryPath from = oldPath; !from.isRoot(); from = from.getParent()) {
      List<RepositoryPath> candidates = entriesByName.getOrDefault(from.getName(), List.of());
      if (candidates.isEmpty() || !rules.isIgnored(oldPath.getParent(), oldPath.getName(), false)) {
        continue;
      }
      for (RepositoryPath to :
          candidates.subList(0, Math.min(candidates.size(), MAX_CANDIDATE_COUNT))) {
        RepositoryPath path = replaceAncestor(oldPath, from, to);
        if (path != null && claimFile(cursor, path, deletion.base(), moved)) {
          recordMove(oldPath, path);
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the value in {@link #entries} of {@code path} or of its ancestor. */
  private @Nullable Boolean findEntry(RepositoryPath path) {
    RepositoryPath entry = path;
    while (!entry.isRoot() && !entries.containsKey(entry)) {
      entry = entry.getParent();
    }
    return entries.get(entry);
  }

  /** Returns null if the result is too long. */
  private static @Nullable RepositoryPath replaceAncestor(
      RepositoryPath path, RepositoryPath from, RepositoryPath to) {
    List<String> names = path.getComponents();
    RepositoryPath result = to;
    for (String name : names.subList(from.getComponents().size(), names.size())) {
      result = result == null ? null : Layout.resolveIfLegal(result, name);
    }
    return result;
  }

  /**
   * Adds {@code path} to {@code moved} if it is a file, with the content of any {@code version}.
   */
  private static boolean claimFile(
      DirectoryCursor cursor,
      RepositoryPath path,
      @Nullable FileVersion version,
      Map<RepositoryPath, FileStatus> moved) {
    Directory parent = moved.containsKey(path) ? null : cursor.findParent(path);
    FileStatus status = parent == null ? null : parent.findStatus(path.getName());
    if (parent == null || status == null || status.isDirectory() || status.getFileMode() == null) {
      return false;
    }
    if (version != null
        && (status.sizeBytes() != version.sizeBytes()
            || !FileVersion.compute(parent, path.getName(), status)
                .blob()
                .equals(version.blob()))) {
      return false;
    }
    moved.put(path, status);
    return true;
  }
}
