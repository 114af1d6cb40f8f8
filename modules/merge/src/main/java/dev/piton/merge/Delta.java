package dev.piton.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Lineage;
import dev.piton.api.Repository;
import dev.piton.model.Changeset;
import dev.piton.model.FileChange;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeId;
import dev.piton.query.read.FileLists;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The change that a merge applies: from the base to their side.
 *
 * @param contestedPaths modified files that may instead have moved, and been replaced by others
 */
record Delta(
    NavigableMap<RepositoryPath, Difference> changes,
    RecordedRenames records,
    Set<RepositoryPath> contestedPaths) {
  static Delta of(List<Difference> differences, RecordedRenames records) {
    NavigableMap<RepositoryPath, Difference> changes = new TreeMap<>();
    differences.forEach(difference -> changes.put(difference.path(), difference));
    return new Delta(changes, records, Set.of());
  }

  /** Reads the old values in one walk, so its round trips do not grow with the depth. */
  static Delta readChange(Repository repository, Changeset changeset) {
    List<FileChange> files = readFiles(repository, changeset);
    PathValues parent = new PathValues(repository, readParentRoot(repository, changeset));
    parent.loadPaths(files.stream().map(FileChange::path).toList());
    Delta delta =
        of(
            files.stream()
                .map(file -> new Difference(file.path(), parent.getFile(file.path()), file.value()))
                .toList(),
            RecordedRenames.readAllRecords(repository, changeset));
    return Lineage.hasCollision(changeset)
        ? delta.withContestedPaths(delta.listModifiedSources())
        : delta;
  }

  /** Returns the files that are both copied and modified in place, as the records have it. */
  private Set<RepositoryPath> listModifiedSources() {
    return records.copySources().values().stream()
        .filter(path -> changes.containsKey(path) && !isAdded(path) && !isDeleted(path))
        .filter(path ->
            !records.renames().containsKey(path) && !records.copySources().containsKey(path))
        .collect(Collectors.toSet());
  }

  private Delta withContestedPaths(Set<RepositoryPath> paths) {
    return new Delta(changes, records, paths);
  }

  /** Returns the change that undoes this one. */
  Delta invertChange() {
    return of(
            changes.values().stream()
                .map(change -> new Difference(change.path(), change.newValue(), change.oldValue()))
                .toList(),
            records.invertRenames())
        .withContestedPaths(contestedPaths);
  }

  /** Throws TOO_LARGE past {@link TreeMerge#MAX_FILE_COUNT}. */
  static List<FileChange> readFiles(Repository repository, Changeset changeset) {
    Limits.checkLimit(
        "merged files count", changeset.files().getFileCount(), TreeMerge.MAX_FILE_COUNT);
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
}
