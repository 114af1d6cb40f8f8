package dev.piton.merge;

import static java.util.Objects.requireNonNull;

import dev.piton.merge.FileTrace.End;
import dev.piton.model.RepositoryPath;
import dev.piton.model.TreeDiff.Difference;
import dev.piton.model.TreeValue;
import dev.piton.query.read.Snapshot;
import dev.piton.query.read.TreeScanner;
import dev.piton.query.rename.FileLocations;
import dev.piton.query.rename.TreeRenames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds where the files of a change's base are on the side onto which it is applied. A file is
 * where its {@link FileTrace} leads. If that ends, only the detector may pair it, and only with a
 * file whose own trace ends too.
 */
record FileLocator(Ancestry base, Ancestry onto, MergeContent content) {
  /** Each round excludes the candidates that turned out to be other files. */
  private static final int MAX_DETECTION_ROUND_COUNT = 8;

  /** Returns where our side has the files at {@code sources}. No two share a path. */
  FileLocations locateFiles(Set<RepositoryPath> sources, PathValues baseTree, PathValues ours) {
    FileTrace trace = FileTrace.traceFiles(sources, base, onto);
    FileLocations locations = new FileLocations(trace.listPaths(), new HashSet<>());
    List<RepositoryPath> paths = new ArrayList<>(sources);
    paths.addAll(locations.paths().values());
    baseTree.loadPaths(paths);
    ours.loadPaths(paths);
    Set<RepositoryPath> remaining = new TreeSet<>();
    Set<RepositoryPath> reusedPaths = new HashSet<>();
    for (RepositoryPath source : sources) {
      RepositoryPath target = locations.paths().get(source);
      if (target == null || !isConfirmed(source, target, trace, baseTree, ours)) {
        remaining.add(source);
        locations.paths().remove(source);
        if (target != null || requireNonNull(trace.findEnd(source)).isSplit()) {
          locations.unknownPaths().add(source);
        }
      } else if (trace.isContested(source)) {
        // Both the file at its path and its copy resemble it.
        locations.paths().remove(source);
        locations.unknownPaths().add(source);
        continue;
      }
      if (ours.getFile(source) != null && !source.equals(locations.paths().get(source))) {
        reusedPaths.add(source);
      }
    }
    Set<RepositoryPath> takenPaths = new HashSet<>(locations.paths().values());
    reusedPaths.removeAll(takenPaths);
    FileTrace inverse = FileTrace.traceFiles(reusedPaths, onto, base);
    for (RepositoryPath path : reusedPaths) {
      TreeValue file = baseTree.getFile(path);
      boolean isNew = isNewFile(inverse, path);
      if (!remaining.contains(path)) {
        // It was renamed over another file and seems to be back, as after an undo by hand.
        if (isNew
            && baseTree.getFile(requireNonNull(locations.paths().get(path))) != null
            && isSimilar(content, file, ours.getFile(path))) {
          locations.paths().remove(path);
          locations.unknownPaths().add(path);
        }
      } else if (FileMerge.isSame(file, ours.getFile(path))
          || (isNew && isSimilar(content, file, ours.getFile(path)))) {
        locations.paths().put(path, path);
        locations.unknownPaths().remove(path);
        remaining.remove(path);
      } else if (isNew) {
        locations.unknownPaths().add(path);
      }
    }
    if (!remaining.isEmpty()) {
      takenPaths.addAll(locations.paths().keySet());
      locations.addAll(compareTrees(remaining, trace, takenPaths, baseTree, ours));
    }
    return locations;
  }

  /**
   * Returns false if the trace is uncertain, or the trees contradict it. They show no rename that
   * replaced an equal file, or was undone without a record.
   */
  private boolean isConfirmed(
      RepositoryPath source,
      RepositoryPath target,
      FileTrace trace,
      PathValues baseTree,
      PathValues ours) {
    TreeValue file = ours.getFile(target);
    return !trace.isAmbiguous(source)
        && (target.equals(source) || !FileMerge.isSame(baseTree.getFile(target), file))
        && (!trace.isDoubtful(source) || isSimilar(content, baseTree.getFile(source), file));
  }

  private static boolean isNewFile(FileTrace inverse, RepositoryPath path) {
    return inverse.findEnd(path) != null || inverse.isDoubtful(path);
  }

  private FileLocations compareTrees(
      Set<RepositoryPath> sources,
      FileTrace trace,
      Set<RepositoryPath> takenPaths,
      PathValues baseTree,
      PathValues ours) {
    List<Difference> differences =
        readDifferences(baseTree, ours, List.of(RepositoryPath.ROOT), false);
    // In a partial comparison, the best candidate may be missing.
    boolean isComplete = differences.size() <= TreeMerge.MAX_FILE_COUNT;
    differences.removeIf(
        change -> takenPaths.contains(change.path()) || sources.contains(change.path()));
    sources.forEach(
        source -> differences.add(new Difference(source, baseTree.getFile(source), null)));
    for (int round = 0; isComplete && round < MAX_DETECTION_ROUND_COUNT; round++) {
      FileLocations locations = detectRenames(content, differences, sources, Map.of());
      FileTrace inverse = FileTrace.traceFiles(Set.copyOf(locations.paths().values()), onto, base);
      Map<RepositoryPath, RepositoryPath> origins = inverse.listPaths();
      Set<RepositoryPath> otherFiles = new HashSet<>();
      locations
          .paths()
          .forEach((source, target) -> {
            if (!source.equals(origins.get(target))
                && !inverse.isDoubtful(target)
                && !maySucceed(source, trace.findEnd(source), inverse.findEnd(target))) {
              otherFiles.add(target);
            }
          });
      if (!differences.removeIf(change -> otherFiles.contains(change.path()))) {
        ours.loadPaths(locations.paths().values());
        return locations;
      }
    }
    return new FileLocations(Map.of(), sources);
  }

  /** Returns false if a candidate is a file of the base, or was recorded as a copy of another. */
  private static boolean maySucceed(
      RepositoryPath source, @Nullable End sourceEnd, @Nullable End candidateEnd) {
    if (candidateEnd == null) {
      return false;
    }
    RepositoryPath copySource = candidateEnd.copySource();
    return copySource == null
        || copySource.equals(source)
        || (sourceEnd != null && copySource.equals(sourceEnd.path()));
  }

  /**
   * Returns up to one more than {@link TreeMerge#MAX_FILE_COUNT} differences under {@code paths}.
   */
  List<Difference> readDifferences(
      PathValues baseTree, PathValues ours, List<RepositoryPath> paths, boolean isTracked) {
    TreeScanner scanner =
        TreeScanner.compareRevisions(
            base.repository(),
            new Snapshot(base.getTop().id(), null, baseTree.getRoot()),
            new Snapshot(onto.getTop().id(), null, ours.getRoot()),
            paths,
            RepositoryPath.ROOT);
    return MergeMemory.getCurrent()
        .readDifferences(scanner, TreeMerge.MAX_FILE_COUNT + 1, isTracked);
  }

  /** Returns whether the detector takes {@code other} for a version of {@code file}. */
  static boolean isSimilar(
      MergeContent content, @Nullable TreeValue file, @Nullable TreeValue other) {
    RepositoryPath source = RepositoryPath.of("source");
    List<Difference> differences =
        List.of(
            new Difference(source, file, null),
            new Difference(RepositoryPath.of("target"), null, other));
    return file != null
        && other != null
        && (FileMerge.isSame(file, other)
            || !detectRenames(content, differences, Set.of(source), Map.of()).paths().isEmpty());
  }

  /**
   * Pairs the deleted {@code sources} with added files by content. An added file with a recorded
   * origin pairs with no other source.
   */
  static FileLocations detectRenames(
      MergeContent content,
      List<Difference> differences,
      Set<RepositoryPath> sources,
      Map<RepositoryPath, RepositoryPath> origins) {
    if (sources.isEmpty()) {
      return FileLocations.createEmpty();
    }
    Map<RepositoryPath, RepositoryPath> otherOrigins = new HashMap<>(origins);
    otherOrigins.values().removeIf(sources::contains);
    Set<RepositoryPath> otherSources = new HashSet<>(otherOrigins.values());
    FileLocations locations =
        TreeRenames.locateFiles(
            differences.stream()
                .filter(change ->
                    !(change.oldValue() == null ? otherOrigins.keySet() : otherSources)
                        .contains(change.path()))
                .toList(),
            sources::contains,
            content::openReader);
    locations.paths().keySet().retainAll(sources);
    locations.unknownPaths().retainAll(sources);
    locations
        .paths()
        .forEach((source, target) -> {
          RepositoryPath origin = origins.getOrDefault(target, source);
          if (!origin.equals(source)) {
            locations.unknownPaths().addAll(List.of(source, origin));
          }
        });
    locations.paths().keySet().removeAll(locations.unknownPaths());
    return locations;
  }
}
