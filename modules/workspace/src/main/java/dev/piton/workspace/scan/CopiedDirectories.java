package dev.piton.workspace.scan;

import dev.piton.model.RepositoryPath;
import dev.piton.workspace.files.Directory;
import dev.piton.workspace.files.DirectoryCursor;
import dev.piton.workspace.files.FileStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Recognizes the outputs of {@code cp -p} and {@code ln}, which one at a time look like moved
 * files. A move leaves no original, so a directory is a copy if another of its files still has one.
 * Not thread-safe.
 */
final class CopiedDirectories {
  private enum Kind {
    NONE,
    COPIED,
    LINKED
  }

  private final Directory root;
  private final Map<List<RepositoryPath>, Kind> kindsByDirectories = new HashMap<>();

  CopiedDirectories(Directory root) {
    this.root = root;
  }

  /** Returns whether {@code file} came from the missing {@code source} as its siblings did. */
  boolean isCopyOf(SkippedFile file, RepositoryPath source) {
    return switch (kindsByDirectories.computeIfAbsent(
        List.of(source.getParent(), file.path().getParent()), _ -> findKind(source, file.path()))) {
      case NONE -> false;
      case COPIED -> file.hasPreservedTimes();
      case LINKED -> true;
    };
  }

  private Kind findKind(RepositoryPath source, RepositoryPath target) {
    try (DirectoryCursor sourceCursor = new DirectoryCursor(root);
        DirectoryCursor targetCursor = new DirectoryCursor(root)) {
      Directory sources = sourceCursor.findParent(source);
      Directory targets = targetCursor.findParent(target);
      if (sources == null || targets == null) {
        return Kind.NONE;
      }
      for (String name : targets.listNames()) {
        FileStatus original = sources.findStatus(name);
        FileStatus copy = original == null ? null : targets.findStatus(name);
        if (original != null
            && copy != null
            && !copy.isDirectory()
            && copy.sizeBytes() > 0
            && copy.sizeBytes() == original.sizeBytes()
            && copy.modifiedNanos() == original.modifiedNanos()) {
          return copy.inode() == original.inode() ? Kind.LINKED : Kind.COPIED;
        }
      }
      return Kind.NONE;
    }
  }
}
