package dev.piton.workspace.files;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Removes trees of a {@link NativeDirectory}, in parallel where there are several cores. Its stack
 * use does not depend on a tree's depth.
 */
final class TreeRemoval {
  private static final int OWNER_ACCESS = 0700;

  /** A task may run on the stack of the thread that submitted it. */
  private static final int MAX_TASK_DEPTH = 16;

  /** An open directory, and its children that are not visited yet. */
  private record Level(
      Directory parent, String name, Directory directory, Deque<String> children, TaskGroup tasks) {
    void close() {
      tasks.close();
      directory.close();
    }
  }

  private final boolean removesFiles;

  private TreeRemoval(boolean removesFiles) {
    this.removesFiles = removesFiles;
  }

  static void removeTree(Directory parent, String name) {
    if (!parent.removeFile(name)) {
      new TreeRemoval(true).removeDirectory(parent, name, 0);
    }
  }

  static boolean removeEmptyTree(Directory parent, String name) {
    return new TreeRemoval(false).removeDirectory(parent, name, 0);
  }

  /** Returns whether this call removed {@code name}. */
  private boolean removeDirectory(Directory parent, String name, int taskDepth) {
    Deque<Level> levels = new ArrayDeque<>();
    try {
      boolean isRemoved = enterDirectory(levels, parent, name);
      while (!levels.isEmpty()) {
        Level level = levels.getLast();
        String child = level.children().poll();
        if (child == null) {
          level.tasks().awaitTasks();
          levels.removeLast().close();
          isRemoved = removeVisitedDirectory(level.parent(), level.name());
        } else if (taskDepth < MAX_TASK_DEPTH && !level.children().isEmpty()) {
          // Removing a directory may wait for the device to discard its block.
          level.tasks().submitTask(() -> removeDirectory(level.directory(), child, taskDepth + 1));
        } else {
          enterDirectory(levels, level.directory(), child);
        }
      }
      return isRemoved;
    } finally {
      levels.reversed().forEach(Level::close);
    }
  }

  /** Appends a level if {@code name} is a directory, or returns true if it was removed unopened. */
  private boolean enterDirectory(Deque<Level> levels, Directory parent, String name) {
    if (!removesFiles && parent.removeEmptyDirectory(name)) {
      return true;
    }
    Directory directory =
        removesFiles ? openWritableDirectory(parent, name) : parent.findDirectory(name);
    if (directory != null) {
      Deque<String> children = new ArrayDeque<>();
      levels.add(new Level(parent, name, directory, children, new TaskGroup()));
      for (String child : directory.listNames()) {
        if (!removesFiles || !directory.removeFile(child)) {
          children.add(child);
        }
      }
    }
    return false;
  }

  private static @Nullable Directory openWritableDirectory(Directory parent, String name) {
    FileStatus status = parent.findStatus(name);
    if (status == null) {
      return null;
    }
    if (status.isMountRoot()) {
      throw new SystemCallException("remove", parent.describeChild(name), Errno.EBUSY);
    }
    if (status.isDirectory() && (status.getPermissions() & OWNER_ACCESS) != OWNER_ACCESS) {
      ((NativeDirectory) parent).setChildPermissions(name, status.getPermissions() | OWNER_ACCESS);
    }
    return parent.openDirectory(name);
  }

  private boolean removeVisitedDirectory(Directory parent, String name) {
    boolean isRemoved = parent.removeEmptyDirectory(name);
    if (removesFiles && !isRemoved && parent.findStatus(name) != null) {
      throw new SystemCallException("remove", parent.describeChild(name), Errno.ENOTEMPTY);
    }
    return isRemoved;
  }
}
