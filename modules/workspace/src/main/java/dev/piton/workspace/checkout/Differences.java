package dev.piton.workspace.checkout;

import dev.piton.api.PrefetchedTrees;
import dev.piton.api.Repository;
import dev.piton.api.Want;
import dev.piton.model.ChangesetId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeId;
import dev.piton.model.TreeSource;
import dev.piton.model.TreeValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Compares two changesets in a number of round trips that does not depend on depth. */
public final class Differences {
  /** Larger subtrees are not prefetched: their differing trees are read one by one. */
  private static final long MAX_PREFETCHED_FILE_COUNT = 50_000;

  private Differences() {}

  /** Returns the differing files under {@code paths} in order, stopping after {@code maxCount}. */
  public static List<TreeDiff.Difference> listDifferences(
      Repository repository,
      ChangesetId from,
      ChangesetId to,
      List<RepositoryPath> paths,
      int maxCount) {
    PrefetchedTrees spines = fetchBoth(repository, from, to, paths, Want.Depth.PATH);
    TreeId oldRoot = spines.readChangeset(from).root();
    TreeId newRoot = spines.readChangeset(to).root();
    List<RepositoryPath> changedPaths = new ArrayList<>();
    long fileCount = 0;
    for (RepositoryPath path : paths) {
      TreeValue oldValue = spines.findValue(oldRoot, path);
      TreeValue newValue = spines.findValue(newRoot, path);
      if (!Objects.equals(oldValue, newValue)) {
        changedPaths.add(path);
        fileCount +=
            Math.max(
                oldValue == null ? 0 : oldValue.fileCount(),
                newValue == null ? 0 : newValue.fileCount());
      }
    }
    List<TreeDiff.Difference> differences = new ArrayList<>();
    if (!changedPaths.isEmpty()) {
      TreeSource trees =
          fileCount > MAX_PREFETCHED_FILE_COUNT
              ? spines
              : fetchBoth(repository, from, to, changedPaths, Want.Depth.TREES);
      TreeDiff.visitDifferences(
          trees,
          oldRoot,
          newRoot,
          PathSelection.of(changedPaths),
          null,
          difference -> differences.add(difference) && differences.size() < maxCount);
    }
    return differences;
  }

  private static PrefetchedTrees fetchBoth(
      Repository repository,
      ChangesetId from,
      ChangesetId to,
      List<RepositoryPath> paths,
      Want.Depth depth) {
    PathSelection selection = PathSelection.of(paths);
    return PrefetchedTrees.fetchTrees(
        repository,
        List.of(new Want.Walk(from, selection, depth), new Want.Walk(to, selection, depth)));
  }
}
