package dev.piton.query.merge;

import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.query.read.TreeScanner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Our tree with the files of a merge, before any draft holds it. Not thread-safe. */
final class MergedTree {
  private final Repository repository;
  private final PathValues ours;
  private final NavigableMap<RepositoryPath, MergedFile> files = new TreeMap<>();

  MergedTree(Repository repository, PathValues ours, Map<RepositoryPath, MergedFile> files) {
    this.repository = repository;
    this.ours = ours;
    this.files.putAll(files);
  }

  @Nullable TreeValue getFile(RepositoryPath path) {
    MergedFile file = files.get(path);
    return file != null ? file.value() : ours.getFile(path);
  }

  /** Returns whether no file is at, above or below {@code path}. */
  boolean isFree(RepositoryPath path) {
    for (RepositoryPath above = path; !above.isRoot(); above = above.getParent()) {
      if (getFile(above) != null) {
        return false;
      }
    }
    TreeValue.Directory directory = ours.getDirectory(path);
    long netAdditionCount =
        files.tailMap(path, false).keySet().stream()
            .takeWhile(below -> below.isBelow(path))
            .mapToLong(
                below -> Boolean.compare(getFile(below) != null, ours.getFile(below) != null))
            .sum();
    return (directory == null ? 0 : directory.fileCount()) + netAdditionCount == 0;
  }

  /** Replaces files. A file also removes those above and below it, whose paths are the result. */
  List<RepositoryPath> replaceFiles(Map<RepositoryPath, MergedFile> replacements) {
    files.putAll(replacements);
    List<RepositoryPath> writtenPaths =
        replacements.keySet().stream().filter(path -> getFile(path) != null).toList();
    Set<RepositoryPath> blockingPaths = new TreeSet<>();
    for (RepositoryPath path : writtenPaths) {
      for (RepositoryPath above = path.getParent(); !above.isRoot(); above = above.getParent()) {
        blockingPaths.add(above);
      }
      files.tailMap(path, false).keySet().stream()
          .takeWhile(below -> below.isBelow(path))
          .forEach(blockingPaths::add);
    }
    blockingPaths.addAll(
        listOurFiles(
            writtenPaths.stream().filter(path -> ours.getDirectory(path) != null).toList()));
    List<RepositoryPath> removedPaths = new ArrayList<>();
    for (RepositoryPath path : blockingPaths) {
      if (getFile(path) != null) {
        MergedFile replacement = replacements.get(path);
        if (replacement != null && replacement.conflict() == null) {
          throw Resolutions.createError(path, "would be both a file and a directory");
        }
        files.put(path, MergedFile.of(path, null, null));
        removedPaths.add(path);
      }
    }
    return removedPaths;
  }

  private List<RepositoryPath> listOurFiles(List<RepositoryPath> directories) {
    if (directories.isEmpty()) {
      return List.of();
    }
    List<RepositoryPath> paths = new ArrayList<>();
    MergeMemory.getCurrent()
        .readDifferences(
            TreeScanner.listRoot(
                repository, ours.getRoot(), directories, RepositoryPath.ROOT, true),
            TreeMerge.MAX_FILE_COUNT + 1,
            true)
        .forEach(file -> paths.add(file.path()));
    Limits.checkLimit("replaced files count", paths.size(), TreeMerge.MAX_FILE_COUNT);
    ours.loadPaths(paths);
    return paths;
  }

  /** Returns the copy sources that a merge gave {@code files}, by path. */
  static Map<RepositoryPath, RepositoryPath> listCopySources(
      Map<RepositoryPath, MergedFile> files) {
    Map<RepositoryPath, RepositoryPath> sources = new HashMap<>();
    files.forEach((path, file) -> sources.compute(path, (_, _) -> file.inputs().copyFrom()));
    return sources;
  }

  /** Returns the edits that turn our tree into this one. */
  NavigableMap<RepositoryPath, FileEdit> listEdits() {
    return listEdits(new MergedTree(repository, ours, Map.of()), listCopySources(files));
  }

  /**
   * Returns the edits that turn {@code parent} into this tree. They are equal outside their merges.
   */
  NavigableMap<RepositoryPath, FileEdit> listEdits(
      MergedTree parent, Map<RepositoryPath, RepositoryPath> copySources) {
    Set<RepositoryPath> paths = new TreeSet<>(files.keySet());
    paths.addAll(parent.files.keySet());
    NavigableMap<RepositoryPath, FileEdit> edits = new TreeMap<>();
    for (RepositoryPath path : paths) {
      if (!FileMerge.isSame(getFile(path), parent.getFile(path))) {
        edits.put(
            path, FileEdit.of(path, getFile(path), parent.findCopyable(copySources.get(path))));
      }
    }
    return edits;
  }

  private @Nullable RepositoryPath findCopyable(@Nullable RepositoryPath path) {
    return path != null && getFile(path) instanceof TreeValue.File ? path : null;
  }
}
