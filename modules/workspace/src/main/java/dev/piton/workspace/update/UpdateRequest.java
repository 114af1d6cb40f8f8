package dev.piton.workspace.update;

import dev.piton.api.Revision;
import dev.piton.model.RepositoryPath;
import java.util.List;
import java.util.function.Predicate;

/**
 * Where to move a workspace.
 *
 * @param addedPaths paths to check out besides the workspace's; they need not exist yet
 * @param keepsConflicts whether to move despite conflicts, writing markers into text files and
 *     leaving other local files as they are
 * @param isCommitted selects the paths whose local content the target was made from, which stay as
 *     they are on disk
 */
public record UpdateRequest(
    Revision revision,
    List<RepositoryPath> addedPaths,
    boolean keepsConflicts,
    Predicate<RepositoryPath> isCommitted) {
  public static UpdateRequest of(Revision revision, boolean keepsConflicts) {
    return new UpdateRequest(revision, List.of(), keepsConflicts, _ -> false);
  }
}
