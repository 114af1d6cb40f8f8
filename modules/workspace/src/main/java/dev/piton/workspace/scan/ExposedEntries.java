package dev.piton.workspace.scan;

import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.state.ExposedEntry;
import dev.piton.workspace.state.Inode;
import dev.piton.workspace.state.LockedWorkspace;
import dev.piton.workspace.state.PathMarks;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
  private final Set<Key> movedInodes = new HashSet<>();
  private final Set<String> missingNames = new HashSet<>();
  private final List<ExposedEntry> entries = new ArrayList<>();
  private @Nullable RepositoryPath outermostPath;

  ExposedEntries(LockedWorkspace workspace) {
    List<RepositoryPath> paths = PathMarks.EXPOSED.readPaths(workspace);
    List<ExposedEntry> recordedEntries = ExposedEntry.readEntries(workspace);
    markedPaths = PathSelection.of(paths);
    try (LocalFiles files = new LocalFiles(workspace.getRoot())) {
      markedPaths.toPaths().stream()
          .filter(path -> !markedPaths.contains(path.getParent()) && !files.hasPath(path))
          .forEach(path -> missingNames.add(path.getName()));
      for (ExposedEntry entry : recordedEntries) {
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
}
