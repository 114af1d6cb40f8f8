package dev.piton.merge;

import dev.piton.api.FileEdit;
import dev.piton.api.Repository;
import dev.piton.model.Limits;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeValue;
import dev.piton.query.read.TreeScanner;
import java.util.ArrayList;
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

  /** Replaces files. A file also removes those above and below it. */
  void replaceFiles(Map<RepositoryPath, MergedFile> replacements) {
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

    for (RepositoryPath path : blockingPaths) {
      if (getFile(path) != null) {
        MergedFile replacement = replacements.get(path);
        if (replacement != null && replacement.conflict() == null) {
          throw Resolutions.createError(path, "would be both a file and a directory");
        }
        files.put(path, MergedFile.of(path, null, null));
      }
    }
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

  /**
   * Returns whether content that is no merge of our file replaces it, and no copy source says so.
   */
  boolean hasCollision() {
    return files.values().stream()
        .anyMatch(file -> {
          FileMerge inputs = file.inputs();
          TreeValue our = ours.getFile(inputs.path());
          return our != null
              && file.value() != null
              && !FileMerge.isSame(our, file.value())
              && inputs.copyFrom() == null
              && (inputs.base() == null || inputs.ours() == null || inputs.theirs() == null);
        });
  }

  /** Returns the edits that turn our tree into this one. */
  NavigableMap<RepositoryPath, FileEdit> listEdits() {
    NavigableMap<RepositoryPath, FileEdit> edits = new TreeMap<>();
    files.forEach((path, file) -> {
      if (!FileMerge.isSame(file.value(), ours.getFile(path))) {
        RepositoryPath source = file.inputs().copyFrom();
        boolean isCopy = source != null && ours.getFile(source) instanceof TreeValue.File;
        edits.put(path, FileEdit.of(path, file.value(), isCopy ? source : null));
      }
    });
    return edits;
  }
}
