package dev.piton.workspace.commit;

import dev.piton.api.Caller;
import dev.piton.model.RepositoryPath;
import dev.piton.workspace.state.WorkspaceException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Describes the changeset to make of a workspace's local changes.
 *
 * @param message null only to land a draft with no further changes
 * @param isResolved confirms that the unresolved paths were reviewed
 * @param paths only the local changes at or below these are committed; empty for all
 */
public record CommitRequest(
    Caller caller,
    String author,
    @Nullable String message,
    List<RepositoryPath> requireUnchanged,
    boolean isResolved,
    List<RepositoryPath> paths) {
  public CommitRequest {
    paths = paths.isEmpty() ? List.of(RepositoryPath.ROOT) : List.copyOf(paths);
  }

  /** Commits every local change. */
  public CommitRequest(
      Caller caller,
      String author,
      @Nullable String message,
      List<RepositoryPath> requireUnchanged,
      boolean isResolved) {
    this(caller, author, message, requireUnchanged, isResolved, List.of());
  }

  boolean isPartial() {
    return !paths.contains(RepositoryPath.ROOT);
  }

  String describeScope() {
    return isPartial()
        ? "the selection " + WorkspaceException.describePaths(paths)
        : "the workspace";
  }
}
