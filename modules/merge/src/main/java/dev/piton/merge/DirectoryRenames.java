package dev.piton.merge;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.piton.api.Repository;
import dev.piton.merge.TrackedFile.Version;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeValue;
import dev.piton.query.read.TreeScanner;
import dev.piton.query.rename.FileLocations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds files that one side adds to a directory that the other side moved away. Leaving such a file
 * behind is rarely what its author meant, so it is a conflict, as in Git. A directory has moved if
 * it is gone, and one of its files was or may have been renamed. Not thread-safe.
 */
final class DirectoryRenames {
  private final PathValues base;
  private final PathValues ours;
  private final Delta delta;

  /** By directory that our side lacks: their additions to it. */
  private final Map<RepositoryPath, List<RepositoryPath>> additions = new TreeMap<>();

  /** The files in the base of each of those directories, unless they exceed the budget. */
  private final Map<RepositoryPath, List<RepositoryPath>> vacatedFiles = new HashMap<>();

  private final Map<RepositoryPath, Boolean> emptiedDirectories = new HashMap<>();

  DirectoryRenames(Repository repository, PathValues base, PathValues ours, Delta delta) {
    this.base = base;
    this.ours = ours;
    this.delta = delta;

    for (RepositoryPath path : delta.changes().keySet()) {
      RepositoryPath directory =
          delta.isAdded(path)
              ? findHighestDirectory(path, each -> ours.getDirectory(each) == null)
              : null;
      if (directory != null && base.getDirectory(directory) != null) {
        additions.computeIfAbsent(directory, _ -> new ArrayList<>()).add(path);
      }
    }
    int remainingCount = TreeMerge.MAX_FILE_COUNT;
    for (RepositoryPath directory : additions.keySet()) {
      List<Difference> files =
          MergeMemory.getCurrent()
              .readDifferences(
                  TreeScanner.listRoot(
                      repository, base.getRoot(), List.of(directory), RepositoryPath.ROOT, true),
                  remainingCount + 1,
                  true);
      if (files.size() > remainingCount) {
        break;
      }
      remainingCount -= files.size();
      vacatedFiles.put(directory, files.stream().map(Difference::path).toList());
    }
  }

  /** Returns the files whose locations on our side {@link #checkTheirAdditions} needs. */
  List<RepositoryPath> listVacatedFiles() {
    return vacatedFiles.values().stream().flatMap(List::stream).toList();
  }

  /**
   * Returns whether our side changed the parent of a deleted file, or a directory that it empties.
   */
  boolean isInChangedDirectory(RepositoryPath path) {
    return isChanged(
        requireNonNullElse(findHighestDirectory(path, this::isEmptied), path.getParent()));
  }

  void checkTheirAdditions(FileLocations ourLocations, List<TrackedFile> files) {
    Set<RepositoryPath> conflictPaths = new HashSet<>();
    additions.forEach((directory, paths) -> {
      List<RepositoryPath> sources = vacatedFiles.get(directory);
      if (sources == null || sources.stream().anyMatch(path -> mayHaveMoved(path, ourLocations))) {
        conflictPaths.addAll(paths);
      }
    });
    for (TrackedFile file : files) {
      if (file.theirs != null && conflictPaths.contains(file.theirs.path())) {
        file.pathInMovedDirectory = file.theirs.path();
      }
    }
  }

  private static boolean mayHaveMoved(RepositoryPath path, FileLocations ourLocations) {
    return ourLocations.paths().containsKey(path) || ourLocations.unknownPaths().contains(path);
  }

  /** Marks our additions in {@code files}, and appends those that it lacks. */
  void checkOurAdditions(FileLocations theirRenames, FileLocator locator, List<TrackedFile> files) {
    Set<RepositoryPath> directories =
        Stream.concat(theirRenames.paths().keySet().stream(), theirRenames.unknownPaths().stream())
            .flatMap(source -> Stream.ofNullable(findHighestDirectory(source, this::isEmptied)))
            .filter(this::isChanged)
            .collect(Collectors.toSet());
    if (directories.isEmpty()) {
      return;
    }
    List<Difference> differences =
        locator.readDifferences(base, ours, List.copyOf(directories), true);
    Limits.checkLimit(
        "changed files count in moved directories", differences.size(), TreeMerge.MAX_FILE_COUNT);
    Map<RepositoryPath, TreeValue> addedFiles = new TreeMap<>();
    differences.stream()
        .filter(file -> file.oldValue() == null && !directories.contains(file.path()))
        .forEach(file -> addedFiles.put(file.path(), requireNonNull(file.newValue())));
    ours.loadPaths(addedFiles.keySet());
    for (TrackedFile file : files) {
      if (file.ours != null && addedFiles.remove(file.ours.path()) != null) {
        file.pathInMovedDirectory = file.ours.path();
      }
    }
    addedFiles.forEach((path, value) -> {
      TrackedFile file = new TrackedFile(null, new Version(path, value), null);
      file.pathInMovedDirectory = path;
      files.add(file);
    });
  }

  /** Returns the last of the consecutive ancestors of {@code path} that match, or null. */
  private static @Nullable RepositoryPath findHighestDirectory(
      RepositoryPath path, Predicate<RepositoryPath> isMatch) {
    RepositoryPath highest = null;
    for (RepositoryPath above = path.getParent();
        !above.isRoot() && isMatch.test(above);
        above = above.getParent()) {
      highest = above;
    }
    return highest;
  }

  private boolean isChanged(RepositoryPath directory) {
    return !Objects.equals(base.getDirectory(directory), ours.getDirectory(directory));
  }

  private boolean isEmptied(RepositoryPath directory) {
    return emptiedDirectories.computeIfAbsent(
        directory,
        _ -> {
          TreeValue.Directory value = base.getDirectory(directory);
          return value != null && value.fileCount() + delta.countNetAdditions(directory) == 0;
        });
  }
}
