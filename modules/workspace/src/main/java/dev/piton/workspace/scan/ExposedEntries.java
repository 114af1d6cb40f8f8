package dev.piton.workspace.scan;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.state.ExposedEntry;
import dev.piton.workspace.state.ExposedEntry.Inode;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.PathMarks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which untracked entries of one scan have the mark {@link PathMarks#EXPOSED}. A
 * directory's mark covers its descendants. The mark of an entry that left its path follows its
 * inode. An editor replaces that, so the mark of an outermost entry, which a rule had matched, also
 * follows its name. Not thread-safe.
 */
final class ExposedEntries {
  private record Key(Inode inode, String name) {
    /** Inode numbers are reused, so without a birth time the name must match too. */
    static Key of(Inode inode, RepositoryPath path) {
      return new Key(inode, inode.createdNanos() == 0 ? path.getName() : "");
    }
  }

  private final PathSelection markedPaths;
  private final boolean isRecordComplete;
  private final Set<Inode> recordedInodes = new HashSet<>();
  private final Set<Key> movedInodes = new HashSet<>();
  private final Set<String> missingNames = new HashSet<>();
  private final List<ExposedEntry> entries = new ArrayList<>();
  private @Nullable RepositoryPath outermostPath;

  ExposedEntries(LockedWorkspace workspace) {
    List<RepositoryPath> paths = PathMarks.EXPOSED.readPaths(workspace);
    List<ExposedEntry> recordedEntries = ExposedEntry.readEntries(workspace);
    markedPaths = PathSelection.of(paths);
    isRecordComplete = paths.equals(recordedEntries.stream().map(ExposedEntry::path).toList());
    try (LocalFiles files = new LocalFiles(workspace.getRoot())) {
      markedPaths.toPaths().stream()
          .filter(path -> !markedPaths.contains(path.getParent()) && !files.hasPath(path))
          .forEach(path -> missingNames.add(path.getName()));
      for (ExposedEntry entry : recordedEntries) {
        recordedInodes.add(entry.inode());
        RepositoryPath path = entry.path();
        FileStatus status = files.findStatus(path);
        if (markedPaths.contains(path)
            && (status == null || !Inode.of(status).equals(entry.inode()))) {
          movedInodes.add(Key.of(entry.inode(), path));
        }
      }
    }
  }

  /** Records the entry and returns true if it has the mark. Calls are in path order. */
  boolean tryAddEntry(RepositoryPath path, FileStatus status) {
    Inode inode = Inode.of(status);
    if (outermostPath == null || !path.isBelow(outermostPath)) {
      if (!markedPaths.contains(path)
          && !missingNames.contains(path.getName())
          && !movedInodes.contains(Key.of(inode, path))) {
        return false;
      }
      outermostPath = path;
    }
    return entries.add(new ExposedEntry(path, inode));
  }

  /** Returns the list to which {@link #tryAddEntry} appends. */
  List<ExposedEntry> getEntries() {
    return entries;
  }

  /**
   * Returns, by deleted path, the exposed file with its name or similar content. A mark that came
   * from a directory or a name may be on a tracked file that moved.
   */
  static Map<RepositoryPath, RepositoryPath> findMoves(
      ScanResult scan, LocalFiles files, Supplier<Repository> repository) {
    Map<RepositoryPath, RepositoryPath> moves = new HashMap<>();
    List<LocalChange> deletions =
        scan.changes().stream().filter(change -> change.mode() == null).toList();
    if (scan.exposedPaths().isEmpty() || deletions.isEmpty()) {
      return moves;
    }
    List<LocalChange> candidates = new ArrayList<>(deletions);
    candidates.removeAll(
        Set.copyOf(LocalRenames.detectRenames(scan.changes(), files, repository).values()));
    List<LocalChange> sources = List.copyOf(candidates);
    Map<String, RepositoryPath> pathsByName = new HashMap<>();
    for (RepositoryPath path : scan.exposedPaths()) {
      FileStatus status = files.findStatus(path);
      if (status != null && status.getFileMode() != null) {
        candidates.add(toAddition(path, status));
        pathsByName.put(path.getName(), path);
      }
    }
    LocalRenames.detectRenames(candidates, files, repository)
        .forEach((target, source) -> moves.put(source.path(), target));
    for (LocalChange source : sources) {
      RepositoryPath target = pathsByName.get(source.path().getName());
      if (target != null) {
        moves.putIfAbsent(source.path(), target);
      }
    }
    return moves;
  }

  /**
   * Unmarks and returns the targets of {@code moves} that equal their deleted file, and appeared
   * after the last full scan. An older one may be a build's copy.
   */
  Map<RepositoryPath, FileStatus> removeRenamedFiles(
      Map<RepositoryPath, RepositoryPath> moves, List<LocalChange> changes, LocalFiles files) {
    Map<RepositoryPath, FileStatus> renamedFiles = new HashMap<>();
    for (LocalChange change : changes) {
      RepositoryPath target = isRecordComplete ? moves.get(change.path()) : null;
      FileStatus status = target == null ? null : files.findStatus(target);
      if (target != null
          && status != null
          && !recordedInodes.contains(Inode.of(status))
          && files
              .computeVersion(toAddition(target, status))
              .blob()
              .equals(requireNonNull(change.base()).blob())) {
        renamedFiles.put(target, status);
      }
    }
    entries.removeIf(entry -> renamedFiles.containsKey(entry.path()));
    return renamedFiles;
  }

  private static LocalChange toAddition(RepositoryPath path, FileStatus status) {
    return new LocalChange(path, null, status.getFileMode(), status.sizeBytes(), 0);
  }
}
