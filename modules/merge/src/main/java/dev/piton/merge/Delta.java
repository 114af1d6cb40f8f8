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
import dev.piton.query.read.BlobPrefetcher;
import dev.piton.query.read.FileLists;
import dev.piton.query.rename.FileLocations;
import dev.piton.query.rename.TreeRenames;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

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
        ? delta.withContestedPaths(delta.findContestedPaths(repository))
        : delta;
  }

  /**
   * Returns the files that the records show as modified in place, although the old content is also
   * in a copy or an added file, or the new content was in a deleted one.
   */
  private Set<RepositoryPath> findContestedPaths(Repository repository) {
    Set<RepositoryPath> modified = new HashSet<>();
    List<Difference> forward = new ArrayList<>();
    List<Difference> backward = new ArrayList<>();
    for (Difference change : changes.values()) {
      RepositoryPath path = change.path();
      if (records.renames().containsKey(path) || records.copySources().containsKey(path)) {
        continue;
      }
      if (isAdded(path)) {
        forward.add(change);
      } else if (isDeleted(path)) {
        backward.add(new Difference(path, null, change.oldValue()));
      } else {
        modified.add(path);
        forward.add(new Difference(path, change.oldValue(), null));
        backward.add(new Difference(path, change.newValue(), null));
      }
    }
    Set<RepositoryPath> paths = new HashSet<>(records.copySources().values());
    for (List<Difference> differences : List.of(forward, backward)) {
      if (!modified.isEmpty() && differences.size() > modified.size()) {
        FileLocations moves =
            TreeRenames.locateFiles(
                differences,
                modified::contains,
                order -> new BlobPrefetcher(repository, order)::readBytes);
        paths.addAll(moves.paths().keySet());
        paths.addAll(moves.unknownPaths());
      }
    }
    paths.retainAll(modified);
    return paths;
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
