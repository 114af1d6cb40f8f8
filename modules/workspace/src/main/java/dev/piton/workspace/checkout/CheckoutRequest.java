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
 * @param isInPlace whether an existing directory may lack files after a kill, to save time
 * @param workingDirectory the caller's, which keeps its inode
 */
public record CheckoutRequest(
    Path directory,
    List<RepositoryPath> paths,
    Revision revision,
    boolean discardsLocalData,
    boolean keepsIgnored,
    boolean isInPlace,
    Path workingDirectory) {
  public CheckoutRequest(
      Path directory,
      List<RepositoryPath> paths,
      Revision revision,
      boolean discardsLocalData,
      boolean keepsIgnored,
      Path workingDirectory) {
    this(directory, paths, revision, discardsLocalData, keepsIgnored, false, workingDirectory);
  }

  public CheckoutRequest(
      Path directory,
      List<RepositoryPath> paths,
      Revision revision,
      boolean discardsLocalData,
      Path workingDirectory) {
    this(directory, paths, revision, discardsLocalData, false, workingDirectory);
  }
}
