package dev.piton.git;

import dev.piton.api.HistoryQuery;
import dev.piton.api.PrefetchedTrees;
import dev.piton.api.Repository;
import dev.piton.api.Tip;
import dev.piton.model.Changeset;
import dev.piton.model.Description;
import dev.piton.model.GitCommitId;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What main says about earlier imports. An import keeps no state of its own, so it resumes from any
 * machine. Immutable.
 *
 * @param lastCommit the newest imported commit; null if there is none
 * @param lastImportedSequence the changeset of {@code lastCommit}; 0 if there is none
 * @param replacementsDigest of the replace refs with which it was imported; null if not recorded
 * @param followsExport whether {@code lastCommit} descends from a commit that this cluster exported
 * @param firstLandedSequence the oldest changeset that did not come from Git; null if there is none
 * @param landedPaths the files that such changesets touched, the only ones at which main can differ
 *     from {@code lastCommit}
 */
record ResumePoint(
    Tip tip,
    @Nullable GitCommitId lastCommit,
    long lastImportedSequence,
    @Nullable String replacementsDigest,
    boolean followsExport,
    @Nullable Long firstLandedSequence,
    NavigableSet<RepositoryPath> landedPaths) {
  /** Carries firstLandedSequence forward, so a main that only imports is never scanned. */
  private static final String FIRST_LANDED_EXTENSION = "git.first_landed";

  static final String REPLACEMENTS_EXTENSION = "git.replace";

  /**
   * Marks a changeset of {@link SubstitutedFiles}. Its paths are not Git's, so it counts as a land.
   */
  static final String SUBSTITUTED_EXTENSION = "git.substituted";

  static final String FOLLOWS_EXPORT_EXTENSION = "git.follows_export";

  private static final int MAX_PAGE_SIZE = 1000;
  private static final int MAX_FETCHED_PATH_COUNT = 1000;

  static ResumePoint read(Repository repository, Tip tip) throws IOException {
    GitCommitId lastCommit = null;
    long lastImportedSequence = 0;
    String replacementsDigest = null;
    boolean followsExport = false;
    Long firstLandedSequence = null;
    NavigableSet<RepositoryPath> landedPaths = new TreeSet<>();
    long oldestSequence = 1;
    long sequence = tip.sequence();
    for (int pageSize = 1; sequence >= oldestSequence; pageSize = MAX_PAGE_SIZE) {
      HistoryQuery query =
          new HistoryQuery(
              List.of(RepositoryPath.ROOT), oldestSequence - 1, sequence, true, pageSize);
      for (Changesets.Header header : Changesets.readHistory(repository, query)) {
        Changeset changeset = header.changeset();
        sequence = changeset.getLandedSequence() - 1;
        Description description = changeset.description();
        if (description.gitCommit() == null
            || description.extensions().containsKey(SUBSTITUTED_EXTENSION)) {
          firstLandedSequence = changeset.getLandedSequence();
          Changesets.iterateFiles(repository, changeset.files())
              .forEachRemaining(file -> landedPaths.add(file.path()));
        }
        if (description.gitCommit() != null && lastCommit == null) {
          lastCommit = description.gitCommit();
          lastImportedSequence = changeset.getLandedSequence();
          replacementsDigest = description.extensions().get(REPLACEMENTS_EXTENSION);
          followsExport = description.extensions().containsKey(FOLLOWS_EXPORT_EXTENSION);
          String firstLanded = description.extensions().get(FIRST_LANDED_EXTENSION);
          oldestSequence = firstLanded == null ? sequence + 1 : Long.parseLong(firstLanded);
        }
      }
    }
    return new ResumePoint(
        tip,
        lastCommit,
        lastImportedSequence,
        replacementsDigest,
        followsExport,
        firstLandedSequence,
        landedPaths);
  }

  /** Returns how many changesets were imported before the first land, and so keep their ids. */
  long readOriginalSequence(Repository repository) throws IOException {
    long sequence = firstLandedSequence == null ? lastImportedSequence : firstLandedSequence - 1;
    // A changeset with substituted names counts as a land here, and yet keeps its id.
    for (int pageSize = 1; sequence < lastImportedSequence; pageSize = MAX_PAGE_SIZE) {
      HistoryQuery query =
          new HistoryQuery(
              List.of(RepositoryPath.ROOT), sequence, lastImportedSequence, false, pageSize);
      for (Changesets.Header header : Changesets.readHistory(repository, query)) {
        if (header.changeset().description().gitCommit() == null) {
          return sequence;
        }
        sequence++;
      }
    }
    return sequence;
  }

  /** Returns the extensions of the changesets that are imported from here on. */
  Map<String, String> getExtensions() {
    return firstLandedSequence == null
        ? Map.of()
        : Map.of(FIRST_LANDED_EXTENSION, firstLandedSequence.toString());
  }

  /** Returns the value at {@code tip} of each of {@code paths} that exists there. */
  Map<RepositoryPath, TreeValue> readValues(Repository repository, List<RepositoryPath> paths)
      throws IOException {
    Map<RepositoryPath, TreeValue> values = new HashMap<>();
    for (int start = 0; start < paths.size(); start += MAX_FETCHED_PATH_COUNT) {
      List<RepositoryPath> group =
          paths.subList(start, Math.min(paths.size(), start + MAX_FETCHED_PATH_COUNT));
      PrefetchedTrees trees =
          Retries.sendRequest(() -> PrefetchedTrees.fetchPaths(repository, tip.changeset(), group));
      for (RepositoryPath path : group) {
        values.compute(path, (_, _) -> trees.findValue(tip.root(), path));
      }
    }
    return values;
  }

  /** Returns the landed paths that are at, above or under {@code path}. */
  List<RepositoryPath> findLandedOverlaps(RepositoryPath path) {
    if (landedPaths.isEmpty()) {
      return List.of();
    }
    List<RepositoryPath> overlaps = new ArrayList<>();
    for (RepositoryPath parent = path.getParent(); !parent.isRoot(); parent = parent.getParent()) {
      if (landedPaths.contains(parent)) {
        overlaps.add(parent);
      }
    }
    // Descendants directly follow a path in this order.
    for (RepositoryPath landedPath : landedPaths.tailSet(path)) {
      if (!landedPath.isWithin(path)) {
        break;
      }
      overlaps.add(landedPath);
    }
    return overlaps;
  }
}
