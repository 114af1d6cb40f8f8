package dev.piton.workspace.update;

import dev.piton.api.Revision;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where to move a workspace.
 *
 * @param addedPaths paths to check out besides the workspace's; they need not exist yet
 * @param keepsConflicts whether to move despite conflicts, writing markers into text files and
 *     leaving other local files as they are
 * @param isCommitted selects the paths whose local content the target was made from, which stay as
 *     they are on disk
 * @param draftDifferences if not null, the target is a draft that differs from the base by exactly
 *     these, in path order, so that the update need not read it
 * @param isDryRun whether to stop after the check for conflicts
 */
public record UpdateRequest(
    Revision revision,
    List<RepositoryPath> addedPaths,
    boolean keepsConflicts,
    Predicate<RepositoryPath> isCommitted,
    @Nullable List<TreeDiff.Difference> draftDifferences,
    boolean isDryRun) {
  public UpdateRequest(
      Revision revision,
      List<RepositoryPath> addedPaths,
      boolean keepsConflicts,
      Predicate<RepositoryPath> isCommitted,
      @Nullable List<TreeDiff.Difference> draftDifferences) {
    this(revision, addedPaths, keepsConflicts, isCommitted, draftDifferences, false);
  }

  public UpdateRequest(
      Revision revision,
      List<RepositoryPath> addedPaths,
      boolean keepsConflicts,
      Predicate<RepositoryPath> isCommitted) {
    this(revision, addedPaths, keepsConflicts, isCommitted, null);
  }

  public static UpdateRequest of(Revision revision, boolean keepsConflicts) {
    return new UpdateRequest(revision, List.of(), keepsConflicts, _ -> false);
  }

  /** Returns a request that only throws CONFLICT if a local edit does not merge. */
  public static UpdateRequest ofDryRun(Revision revision) {
    return new UpdateRequest(revision, List.of(), false, _ -> false, null, true);
  }
}
