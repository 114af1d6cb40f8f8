package dev.piton.workspace.files;

/** Removes trees of a {@link NativeDirectory}, in parallel where there are several cores. */
final class TreeRemoval {
  private static final int OWNER_ACCESS = 0700;

  private TreeRemoval() {}

  static void removeTree(Directory parent, String name) {
    if (!parent.removeFile(name)) {
      removeDirectory(parent, name);
    }
  }

  private static void removeDirectory(Directory parent, String name) {
    FileStatus status = parent.findStatus(name);
    if (status == null) {
      return;
    }
    if (status.isMountRoot()) {
      throw new SystemCallException("remove", parent.describeChild(name), Errno.EBUSY);
    }
    if (status.isDirectory() && (status.getPermissions() & OWNER_ACCESS) != OWNER_ACCESS) {
      ((NativeDirectory) parent).setChildPermissions(name, status.getPermissions() | OWNER_ACCESS);
    }
    try (Directory directory = parent.openDirectory(name);
        TaskGroup tasks = new TaskGroup()) {
      // Subdirectories go in parallel: removing one may wait for the device to discard its block.
      String deferred = null;
      for (String child : directory.listNames()) {
        if (!directory.removeFile(child)) {
          String previous = deferred;
          if (previous != null) {
            tasks.submitTask(() -> removeDirectory(directory, previous));
          }
          deferred = child;
        }
      }
      if (deferred != null) {
        removeDirectory(directory, deferred);
      }
      tasks.awaitTasks();
    }
    if (!parent.removeEmptyDirectory(name) && parent.findStatus(name) != null) {
      throw new SystemCallException("remove", parent.describeChild(name), Errno.ENOTEMPTY);
    }
  }

  static boolean removeEmptyTree(Directory parent, String name) {
    if (parent.removeEmptyDirectory(name)) {
      return true;
    }
    try (Directory directory = parent.findDirectory(name);
        TaskGroup tasks = new TaskGroup()) {
      if (directory == null) {
        return false;
      }
      directory
          .listNames()
          .forEach(child -> tasks.submitTask(() -> removeEmptyTree(directory, child)));
      tasks.awaitTasks();
    }
    return parent.removeEmptyDirectory(name);
  }
}
