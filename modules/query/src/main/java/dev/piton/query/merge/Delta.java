package dev.piton.query.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.FileChange;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeId;
import dev.piton.query.read.FileLists;
import dev.piton.query.read.TreeScanner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The change that a merge applies: from the base to their side.
 *
 * @param recordedRenames new paths by old path
 * @param copySources old paths by new path, for copies to preserve
 */
record Delta(
    TreeId baseRoot,
    NavigableMap<RepositoryPath, Difference> changes,
    Map<RepositoryPath, RepositoryPath> recordedRenames,
    Map<RepositoryPath, RepositoryPath> copySources) {
  static Delta of(
      TreeId baseRoot,
      List<Difference> differences,
      Map<RepositoryPath, RepositoryPath> recordedRenames,
      Map<RepositoryPath, RepositoryPath> copySources) {
    NavigableMap<RepositoryPath, Difference> changes = new TreeMap<>();
    differences.forEach(difference -> changes.put(difference.path(), difference));
    return new Delta(baseRoot, changes, recordedRenames, copySources);
  }

  /** Returns the combined change of consecutive {@code changesets}, oldest first. */
  static Delta readChange(Repository repository, List<Changeset> changesets) {
    Map<RepositoryPath, RepositoryPath> origins = new HashMap<>();
    Map<RepositoryPath, RepositoryPath> copySources = new HashMap<>();
    for (Changeset changeset : changesets) {
      List<FileChange> files = readFiles(repository, changeset);
      RenameFinder.findRecordedRenames(repository, changeset, files)
          .forEach((source, target) -> {
            RepositoryPath origin = origins.remove(source);
            origins.put(target, origin == null ? source : origin);
          });
      for (FileChange file : files) {
        if (file.isDeletion()) {
          origins.remove(file.path());
        } else if (file.copySource() != null) {
          copySources.put(file.path(), file.copySource().path());
        }
      }
    }
    TreeId baseRoot = readParentRoot(repository, changesets.getFirst());
    return of(
        baseRoot,
        readDifferences(repository, baseRoot, changesets.getLast().root()),
        invertPaths(origins),
        copySources);
  }

  /** Returns the change that undoes consecutive {@code changesets}, oldest first. */
  static Delta readInverse(Repository repository, List<Changeset> changesets) {
    Delta delta = readChange(repository, changesets);
    List<Difference> differences = new ArrayList<>();
    delta.changes.forEach((path, change) ->
        differences.add(new Difference(path, change.newValue(), change.oldValue())));
    return of(
        changesets.getLast().root(), differences, invertPaths(delta.recordedRenames), Map.of());
  }

  static List<FileChange> readFiles(Repository repository, Changeset changeset) {
    return FileLists.readFiles(
        repository, changeset.files(), RepositoryPath.ROOT, TreeMerge.MAX_FILE_COUNT);
  }

  static TreeId readParentRoot(Repository repository, Changeset changeset) {
    return repository.readChangeset(requireNonNull(changeset.parent())).root();
  }

  boolean isAdded(RepositoryPath path) {
    Difference change = changes.get(path);
    return change != null && change.oldValue() == null;
  }

  boolean isDeleted(RepositoryPath path) {
    Difference change = changes.get(path);
    return change != null && change.newValue() == null;
  }

  /** Returns the number of files that the change adds under {@code directory}, less deletions. */
  long countNetAdditions(RepositoryPath directory) {
    return changes.tailMap(directory, false).values().stream()
        .takeWhile(change -> change.path().isBelow(directory))
        .mapToLong(change -> change.oldValue() == null ? 1 : change.newValue() == null ? -1 : 0)
        .sum();
  }

  private static List<Difference> readDifferences(
      Repository repository, TreeId oldRoot, TreeId newRoot) {
    List<Difference> differences =
        TreeScanner.compareRoots(
                repository, oldRoot, newRoot, List.of(RepositoryPath.ROOT), RepositoryPath.ROOT)
            .readDifferences(TreeMerge.MAX_FILE_COUNT + 1);
    Limits.checkLimit("merged files count", differences.size(), TreeMerge.MAX_FILE_COUNT);
    return differences;
  }

  private static Map<RepositoryPath, RepositoryPath> invertPaths(
      Map<RepositoryPath, RepositoryPath> paths) {
    Map<RepositoryPath, RepositoryPath> inverse = new HashMap<>();
    paths.forEach((key, value) -> inverse.put(value, key));
    return inverse;
  }
}
