package dev.piton.workspace.checkout;

import dev.piton.api.BundledObjects;
import dev.piton.api.PrefetchedTrees;
import dev.piton.api.Repository;
import dev.piton.api.Want;
import dev.piton.model.ChangesetId;
import dev.piton.model.ObjectId;
import dev.piton.model.PathSelection;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff;
import dev.piton.model.TreeId;
import dev.piton.model.TreeSource;
import dev.piton.model.TreeValue;
import dev.piton.query.read.TreeScanner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Compares two changesets. For selections of a job's size, round trips do not depend on depth. */
public final class Differences {
  /** Larger subtrees are not prefetched whole: only their differing trees are read, by level. */
  private static final long MAX_PREFETCHED_FILE_COUNT = 10_000;

  /** What the selected paths hold in one changeset. An absent path has no value. */
  record Selection(TreeId root, Map<RepositoryPath, TreeValue> values) {}

  private static final class MissingTreeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    MissingTreeException() {
      super(null, null, false, false);
    }
  }

  private Differences() {}

  /** Returns the differing files under {@code paths} in order, stopping after {@code maxCount}. */
  public static List<TreeDiff.Difference> listDifferences(
      Repository repository,
      ChangesetId from,
      ChangesetId to,
      List<RepositoryPath> paths,
      int maxCount) {
    PrefetchedTrees trees = fetchBoth(repository, from, to, paths, Want.Depth.PATH);
    return compareSelections(
        repository,
        new BundledObjects(repository, List.of()),
        readSelection(trees, from, paths),
        readSelection(trees, to, paths),
        maxCount);
  }

  /**
   * Costs no request if the selections hold the same values, or {@code local} has the trees that
   * differ.
   */
  static List<TreeDiff.Difference> compareSelections(
      Repository repository, BundledObjects local, Selection from, Selection to, int maxCount) {
    List<RepositoryPath> paths =
        Stream.concat(from.values().keySet().stream(), to.values().keySet().stream())
            .distinct()
            .filter(path -> !Objects.equals(from.values().get(path), to.values().get(path)))
            .toList();
    if (paths.isEmpty()) {
      return List.of();
    }
    try {
      return compareTrees(
          id -> {
            if (!local.hasObject(id)) {
              throw new MissingTreeException();
            }
            return local.readTree(id);
          },
          from,
          to,
          paths,
          maxCount);
    } catch (MissingTreeException _) {
      return fetchAndCompare(repository, from, to, paths, maxCount);
    }
  }

  private static List<TreeDiff.Difference> fetchAndCompare(
      Repository repository,
      Selection from,
      Selection to,
      List<RepositoryPath> paths,
      int maxCount) {
    if (Math.max(countFiles(from, paths), countFiles(to, paths)) > MAX_PREFETCHED_FILE_COUNT) {
      return TreeScanner.compareRoots(
              repository, from.root(), to.root(), paths, RepositoryPath.ROOT)
          .readDifferences(maxCount);
    }
    return compareTrees(
        fetchBoth(repository, from.root(), to.root(), paths, Want.Depth.TREES),
        from,
        to,
        paths,
        maxCount);
  }

  private static List<TreeDiff.Difference> compareTrees(
      TreeSource trees, Selection from, Selection to, List<RepositoryPath> paths, int maxCount) {
    List<TreeDiff.Difference> differences = new ArrayList<>();
    TreeDiff.visitDifferences(
        trees,
        from.root(),
        to.root(),
        PathSelection.of(paths),
        null,
        difference -> differences.add(difference) && differences.size() < maxCount);
    return differences;
  }

  private static Selection readSelection(
      PrefetchedTrees trees, ChangesetId changeset, List<RepositoryPath> paths) {
    Selection selection = new Selection(trees.readChangeset(changeset).root(), new HashMap<>());
    for (RepositoryPath path : paths) {
      TreeValue value = trees.findValue(selection.root(), path);
      if (value != null) {
        selection.values().put(path, value);
      }
    }
    return selection;
  }

  private static long countFiles(Selection selection, List<RepositoryPath> paths) {
    return paths.stream()
        .map(selection.values()::get)
        .filter(Objects::nonNull)
        .mapToLong(TreeValue::fileCount)
        .sum();
  }

  private static PrefetchedTrees fetchBoth(
      Repository repository,
      ObjectId from,
      ObjectId to,
      List<RepositoryPath> paths,
      Want.Depth depth) {
    PathSelection selection = PathSelection.of(paths);
    return PrefetchedTrees.fetchTrees(
        repository,
        List.of(new Want.Walk(from, selection, depth), new Want.Walk(to, selection, depth)));
  }
}
