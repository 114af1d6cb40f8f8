package dev.piton.query.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.api.Repository;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.query.read.TreeScanner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Finds files that one side adds to a directory that the other side moved away. Leaving such a file
 * behind is rarely what its author meant, so it is a conflict, as in Git. Not thread-safe.
 */
final class DirectoryRenames {
  private static final int SAMPLE_FILE_COUNT = 32;

  private final Repository repository;
  private final PathValues base;
  private final PathValues ours;

  /** By directory that our side lacks: some of its files in the base, and their additions to it. */
  private final Map<RepositoryPath, List<RepositoryPath>> samples = new HashMap<>();

  private final Map<RepositoryPath, List<Difference>> additions = new HashMap<>();

  DirectoryRenames(
      Repository repository, PathValues base, PathValues ours, List<Difference> changes) {
    this.repository = repository;
    this.base = base;
    this.ours = ours;
    for (Difference change : changes) {
      RepositoryPath directory = findBaseDirectory(change.path());
      if (change.oldValue() == null && ours.getDirectory(directory) == null) {
        additions.computeIfAbsent(directory, _ -> new ArrayList<>()).add(change);
        samples.computeIfAbsent(directory, this::sampleFiles);
      }
    }
  }

  /** Returns the files whose renames on our side {@link #checkTheirAdditions} needs. */
  List<RepositoryPath> getSampledFiles() {
    return samples.values().stream().flatMap(List::stream).toList();
  }

  void checkTheirAdditions(Map<RepositoryPath, RepositoryPath> ourRenames, MergeResult result) {
    additions.forEach((directory, files) -> {
      if (requireNonNull(samples.get(directory)).stream().anyMatch(ourRenames::containsKey)) {
        files.forEach(
            file -> result.addLocationConflict(file.path(), ConflictReason.DIRECTORY_RENAME));
      }
    });
  }

  void checkOurAdditions(Set<RepositoryPath> theirSources, Delta delta, MergeResult result) {
    Set<RepositoryPath> directories = new HashSet<>();
    theirSources.forEach(source -> directories.add(source.getParent()));
    directories.removeIf(
        directory -> Objects.equals(base.getDirectory(directory), ours.getDirectory(directory)));
    directories.removeIf(directory ->
        directory.isRoot()
            || requireNonNull(base.getDirectory(directory)).fileCount()
                    + delta.countNetAdditions(directory)
                > 0);
    if (directories.isEmpty()) {
      return;
    }
    TreeScanner.compareRoots(
            repository,
            base.getRoot(),
            ours.getRoot(),
            List.copyOf(directories),
            RepositoryPath.ROOT)
        .readDifferences(TreeMerge.MAX_FILE_COUNT)
        .stream()
        .filter(file -> file.oldValue() == null && !directories.contains(file.path()))
        .forEach(file -> result.addLocationConflict(file.path(), ConflictReason.DIRECTORY_RENAME));
  }

  private RepositoryPath findBaseDirectory(RepositoryPath path) {
    RepositoryPath directory = path.getParent();
    while (base.getDirectory(directory) == null) {
      directory = directory.getParent();
    }
    return directory;
  }

  private List<RepositoryPath> sampleFiles(RepositoryPath directory) {
    return TreeScanner.listRoot(
            repository, base.getRoot(), List.of(directory), RepositoryPath.ROOT, true)
        .readDifferences(SAMPLE_FILE_COUNT)
        .stream()
        .map(Difference::path)
        .toList();
  }
}
