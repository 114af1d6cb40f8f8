package dev.piton.workspace.scan;

import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.Errno;
import dev.piton.workspace.files.FileStatus;
import dev.piton.workspace.files.SystemCallException;
import dev.piton.workspace.state.Layout;
import dev.piton.workspace.state.WorkspaceException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The outermost files and directories that a scan ignored. Not thread-safe. */
final class IgnoredEntries {
  /**
   * @param isInNewDirectory whether the outermost ignored entry is in a directory without tracked
   *     files
   * @param mayHaveMoved whether that holds, or the times of it or an ignored ancestor show a rename
   */
  record Entry(
      RepositoryPath path, boolean isDirectory, boolean isInNewDirectory, boolean mayHaveMoved) {
    private Entry createDescendant(RepositoryPath descendant, FileStatus status) {
      return new Entry(
          descendant, status.isDirectory(), isInNewDirectory, mayHaveMoved || showsRename(status));
    }
  }

  /** An ignored regular file or symlink. */
  record File(Entry entry, FileStatus status) {
    RepositoryPath getPath() {
      return entry.path();
    }
  }

  private final NavigableMap<RepositoryPath, Entry> entries = new TreeMap<>();

  void addEntry(RepositoryPath path, FileStatus status, boolean isInNewDirectory) {
    entries.put(
        path,
        new Entry(
            path, status.isDirectory(), isInNewDirectory, isInNewDirectory || showsRename(status)));
  }

  /** A rename updates the change time alone. */
  private static boolean showsRename(FileStatus status) {
    return status.changedNanos() > status.modifiedNanos();
  }

  Set<RepositoryPath> getPaths() {
    return entries.keySet();
  }

  /** Returns whether an entry is at, above or below {@code path}. */
  boolean overlapsPath(RepositoryPath path) {
    RepositoryPath next = entries.higherKey(path);
    return (next != null && next.isBelow(path)) || findEntry(path) != null;
  }

  /** No entry is below another, so only the preceding one can hold {@code path}. */
  private @Nullable Entry findEntry(RepositoryPath path) {
    RepositoryPath previous = entries.floorKey(path);
    return previous != null && path.isWithin(previous) ? entries.get(previous) : null;
  }

  /** Returns null unless {@code path} is an ignored file. */
  @Nullable File findFile(LocalFiles files, RepositoryPath path) {
    Entry entry = findEntry(path);
    return entry == null ? null : findFile(files, entry, path);
  }

  private static @Nullable File findFile(LocalFiles files, Entry entry, RepositoryPath path) {
    FileStatus status = files.findStatus(path);
    return status == null || status.isDirectory() || status.getFileMode() == null
        ? null
        : new File(entry.createDescendant(path, status), status);
  }

  /**
   * Returns the ignored files with one of {@code names}, at any depth outside nested repositories.
   */
  List<File> listFiles(Directory root, Set<String> names) {
    List<File> found = new ArrayList<>();
    Deque<Entry> remaining = new ArrayDeque<>(entries.values());
    try (DirectoryCursor cursor = new DirectoryCursor(root);
        LocalFiles files = new LocalFiles(root)) {
      for (Entry entry; (entry = remaining.poll()) != null; ) {
        WorkspaceException.checkNotInterrupted();
        if (entry.isDirectory()) {
          listChildren(cursor, entry).forEach(remaining::addFirst);
        } else if (names.contains(entry.path().getName())) {
          Optional.ofNullable(findFile(files, entry, entry.path())).ifPresent(found::add);
        }
      }
    }
    return found;
  }

  private static List<Entry> listChildren(DirectoryCursor cursor, Entry entry) {
    List<Entry> children = new ArrayList<>();
    try {
      Directory directory = cursor.findDirectory(entry.path());
      List<String> names = directory == null ? List.of() : directory.listNames();
      if (directory != null && names.stream().noneMatch(Layout::isRepositoryMetadata)) {
        for (String name : names) {
          RepositoryPath path = Layout.resolveIfLegal(entry.path(), name);
          FileStatus status = directory.findStatus(name);
          if (path != null && status != null) {
            children.add(entry.createDescendant(path, status));
          }
        }
      }
    } catch (SystemCallException e) {
      // An ignored directory may be another user's, or be removed by a running build.
      if (e.getErrno() != Errno.EACCES && e.getErrno() != Errno.ENOENT) {
        throw e;
      }
    }
    return children;
  }
}
