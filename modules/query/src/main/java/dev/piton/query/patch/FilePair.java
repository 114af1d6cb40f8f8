package dev.piton.query.patch;

import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import org.jspecify.annotations.Nullable;

/** The two sides of a file in a diff. The paths differ only for a rename; a null side is absent. */
public record FilePair(
    RepositoryPath oldPath,
    @Nullable TreeValue oldValue,
    RepositoryPath path,
    @Nullable TreeValue newValue) {
  public boolean isRename() {
    return !oldPath.equals(path);
  }
}
