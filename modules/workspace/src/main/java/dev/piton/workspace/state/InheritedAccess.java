package dev.piton.workspace.state;

import static java.util.Objects.requireNonNull;

import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryAccess;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.MemoryCharge;
import dev.piton.workspace.files.SystemCallException;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Makes a staged file inherit what it would in its final directory: the group, the default access
 * control list, the flags and the project. Copying those would have to know every attribute and
 * have the right to set it. Instead, a staged directory is created in the directory that it stands
 * for, and then moved. That is needed only where the two would differ.
 */
final class InheritedAccess {

  private InheritedAccess() {}

  /**
   * Creates {@code name} in {@code stagedParent}, which stands for {@code original} at {@code
   * path}.
   */
  static void createDirectory(
      LockedWorkspace workspace,
      Directory original,
      RepositoryPath path,
      DirectoryAccess originalAccess,
      Directory stagedParent,
      String name) {
    try (Directory staged = stagedParent.ensureDirectory(name)) {
      if (staged.readAccess().hasSameInheritance(originalAccess)) {
        return;
      }
    }
    // A checkout removes the empty directory that a kill leaves.
    String temporaryName = Layout.createTemporaryName();
    try {
      WriteAccess.runWritable(
          workspace,
          original,
          path,
          () -> {
            if (original.createDirectory(temporaryName, 0777)
                && !original.renameChild(
                    temporaryName, stagedParent, name, Directory.RenameMode.REPLACE)) {
              original.discardEmptyDirectory(temporaryName);
            }
          });
    } catch (SystemCallException e) {
      original.discardEmptyDirectory(temporaryName);
      // A directory that rejects this can get no file either, though its subdirectories may.
      if (!e.isUnsupported()) {
        throw e;
      }
    }
  }

  /** Prepares the directories above {@code paths} in {@code staging}, which has no files yet. */
  static void createParents(
      LockedWorkspace workspace, Directory staging, Stream<RepositoryPath> paths) {
    Directory root = workspace.getRoot();
    try (var _ = MemoryCharge.openScope();
        DirectoryCursor originalCursor = new DirectoryCursor(root);
        DirectoryCursor stagedCursor = new DirectoryCursor(staging)) {
      SortedSet<RepositoryPath> parents = new TreeSet<>();
      paths.forEach(path -> {
        RepositoryPath parent = path.getParent();
        while (!parent.isRoot() && parents.add(parent)) {
          parent = parent.getParent();
        }
      });
      if (parents.isEmpty()) {
        return;
      }
      // A new directory passes on what it inherited, so most need not exist yet.
      Map<RepositoryPath, DirectoryAccess> stagedAccesses = new HashMap<>();
      stagedAccesses.put(RepositoryPath.ROOT, staging.readAccess());
      new TreeMap<>(DirectoryAccess.readAll(root, parents))
          .forEach((path, access) -> {
            DirectoryAccess staged = stagedAccesses.get(path.getParent());
            Directory original =
                staged != null && staged.hasSameInheritance(access)
                    ? null
                    : originalCursor.findDirectory(path);
            if (original != null) {
              createDirectory(
                  workspace,
                  original,
                  path,
                  access,
                  stagedCursor.ensureParent(path),
                  path.getName());
              staged = requireNonNull(stagedCursor.findDirectory(path)).readAccess();
            }
            stagedAccesses.put(path, staged);
          });
    }
  }
}
