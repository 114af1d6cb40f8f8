package dev.piton.workspace.checkout;

import dev.piton.api.Revision;
import dev.piton.model.RepositoryPath;
import java.nio.file.Path;
import java.util.List;

/**
 * What to check out, and where.
 *
 * @param directory absolute
 * @param paths empty selects everything
 * @param discardsLocalData whether local edits and untracked files may be removed
 * @param keepsIgnored whether untracked files that {@code .gitignore} matches stay
 * @param workingDirectory the caller's, which keeps its inode
 */
public record CheckoutRequest(
    Path directory,
    List<RepositoryPath> paths,
    Revision revision,
    boolean discardsLocalData,
    boolean keepsIgnored,
    Path workingDirectory) {
  public CheckoutRequest(
      Path directory,
      List<RepositoryPath> paths,
      Revision revision,
      boolean discardsLocalData,
      Path workingDirectory) {
    this(directory, paths, revision, discardsLocalData, false, workingDirectory);
  }
}
