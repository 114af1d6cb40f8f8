package dev.piton.workspace.scan;

import dev.piton.model.RepositoryPath;
import dev.piton.workspace.state.FileVersion;
import dev.piton.workspace.state.IndexEntry;
import org.jspecify.annotations.Nullable;

/**
 * A tracked file that is no longer at its path.
 *
 * @param removedDirectory the outermost missing directory above the file
 * @param removalNanos the last change of the deepest directory that remains above the file, which
 *     left its path at that time or earlier
 * @param isRenamed whether the commit has a similar new file, which only an equal one overrules
 */
record MissingFile(
    IndexEntry entry,
    @Nullable RepositoryPath removedDirectory,
    long removalNanos,
    boolean isRenamed) {
  RepositoryPath path() {
    return entry.path();
  }

  FileVersion version() {
    return entry.version();
  }

  /** Returns the file or directory that is missing from a directory that remains. */
  RepositoryPath getRemovedPath() {
    return removedDirectory != null ? removedDirectory : path();
  }

  boolean hasNameOf(SkippedFile file) {
    return path().getName().equals(file.path().getName());
  }
}
