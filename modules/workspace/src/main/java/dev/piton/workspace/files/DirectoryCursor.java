package dev.piton.workspace.files;

import static java.util.Objects.requireNonNull;

import dev.piton.model.RepositoryPath;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the directories along one path open, so that visiting paths in order opens each directory
 * once. A returned directory is valid until the next call. Not thread-safe.
 */
public final class DirectoryCursor implements AutoCloseable {
  private record Level(RepositoryPath path, Directory directory) {}

  private final Deque<Level> levels = new ArrayDeque<>();

  /** The cursor does not close {@code root}. */
  public DirectoryCursor(Directory root) {
    levels.add(new Level(RepositoryPath.ROOT, root));
  }

  /** Returns the directory that holds {@code path}, or null if an ancestor is not a directory. */
  public @Nullable Directory findParent(RepositoryPath path) {
    return moveToDirectory(path.getParent(), false);
  }

  /** Returns null if {@code path} or one of its ancestors is not a directory. */
  public @Nullable Directory findDirectory(RepositoryPath path) {
    return moveToDirectory(path, false);
  }

  /** Returns the directory that holds {@code path}, creating it and its ancestors as needed. */
  public Directory ensureParent(RepositoryPath path) {
    return requireNonNull(moveToDirectory(path.getParent(), true));
  }

  /** Returns the deepest open directory, at which the last {@link #findParent} stopped. */
  public RepositoryPath getPath() {
    return levels.getLast().path();
  }

  public Directory getDirectory() {
    return levels.getLast().directory();
  }

  private @Nullable Directory moveToDirectory(RepositoryPath path, boolean createsMissing) {
    // On the first descent most ancestors exist, and later most are new. In a job's process,
    // looking
    // first would cost a round trip for each.
    boolean expectsExisting =
        !createsMissing || (levels.size() == 1 && getDirectory() instanceof NativeDirectory);
    while (!path.isWithin(getPath())) {
      levels.removeLast().directory().close();
    }
    while (!path.equals(getPath())) {
      String name = path.getComponentBelow(getPath());
      Directory child = expectsExisting ? getDirectory().findDirectory(name) : null;
      if (child == null) {
        if (!createsMissing) {
          return null;
        }
        expectsExisting = false;
        child = getDirectory().ensureDirectory(name);
      }
      levels.add(new Level(getPath().resolve(name), child));
    }
    return getDirectory();
  }

  /** Removes the directories above {@code path} and below {@code ancestor} that are empty. */
  public void removeEmptyParents(RepositoryPath path, RepositoryPath ancestor) {
    findParent(path);
    while (getPath().isBelow(ancestor)) {
      Level level = levels.removeLast();
      if (!getDirectory().removeEmptyDirectory(level.path().getName())) {
        levels.add(level);
        return;
      }
      level.directory().close();
    }
  }

  /** Closes the open directories; the cursor stays usable. */
  @Override
  public void close() {
    while (levels.size() > 1) {
      levels.removeLast().directory().close();
    }
  }
}
